package bridge

import (
	"fmt"
	"strings"

	"github.com/pion/sdp/v3"
)

// pion's work for an offer grows with products of these numbers, and cannot be canceled. A browser's video section has about
// 300 attributes and 6 kinds of feedback.
const (
	maxAttributeCount = 2048
	maxAttributeSize  = 1024
	maxFeedbackCount  = 16
)

// validateOfferSize counts the attributes of the session and of all sections together.
func validateOfferSize(description *sdp.SessionDescription) error {
	attributes := append([]sdp.Attribute(nil), description.Attributes...)
	for _, section := range description.MediaDescriptions {
		attributes = append(attributes, section.Attributes...)
	}
	feedback := map[string]struct{}{}
	for _, attribute := range attributes {
		text := attribute.String()
		if len(text) > maxAttributeSize {
			return fmt.Errorf("an attribute has %d bytes, expected at most %d", len(text), maxAttributeSize)
		}
		if _, kind, _ := strings.Cut(text, " "); attribute.Key == "rtcp-fb" {
			feedback[kind] = struct{}{}
		}
	}
	if len(attributes) > maxAttributeCount || len(feedback) > maxFeedbackCount {
		return fmt.Errorf("it has %d attributes and %d kinds of rtcp-fb, expected at most %d and %d",
			len(attributes), len(feedback), maxAttributeCount, maxFeedbackCount)
	}
	return nil
}
