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
	maxFeedbackSize   = 64
)

// validateOfferSize counts the attributes of the session and of all sections together, and a wildcard feedback once for each codec.
func validateOfferSize(description *sdp.SessionDescription) error {
	attributes := append([]sdp.Attribute(nil), description.Attributes...)
	var expandedCount int
	for _, section := range description.MediaDescriptions {
		attributes = append(attributes, section.Attributes...)
		expandedCount += countExpandedFeedback(section)
	}
	feedback := map[string]struct{}{}
	for _, attribute := range attributes {
		text := attribute.String()
		if len(text) > maxAttributeSize {
			return fmt.Errorf("an attribute has %d bytes, expected at most %d", len(text), maxAttributeSize)
		}
		if _, kind, _ := strings.Cut(text, " "); attribute.Key == "rtcp-fb" {
			if len(text) > maxFeedbackSize {
				return fmt.Errorf("an rtcp-fb attribute has %d bytes, expected at most %d", len(text), maxFeedbackSize)
			}
			feedback[kind] = struct{}{}
		}
	}
	if len(attributes)+expandedCount > maxAttributeCount || len(feedback) > maxFeedbackCount {
		return fmt.Errorf("it has %d attributes and %d kinds of rtcp-fb, expected at most %d and %d",
			len(attributes)+expandedCount, len(feedback), maxAttributeCount, maxFeedbackCount)
	}
	return nil
}

// countExpandedFeedback returns the number of wildcard feedback attributes times that of the payload types that section names.
func countExpandedFeedback(section *sdp.MediaDescription) int {
	wildcardCount, payloadTypes := 0, map[string]struct{}{}
	for _, attribute := range section.Attributes {
		switch payloadType, _, _ := strings.Cut(attribute.Value, " "); {
		case payloadType == "*":
			wildcardCount++
		case attribute.Key == "rtpmap" || attribute.Key == "fmtp" || attribute.Key == "rtcp-fb":
			payloadTypes[payloadType] = struct{}{}
		}
	}
	return wildcardCount * max(len(payloadTypes), len(section.MediaName.Formats))
}
