package bridge

import (
	"context"
	"fmt"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"

	"zuhra.academy/classroom/internal/auth"
)

type permissiveGateway struct{ Gateway }

func (permissiveGateway) AuthorizeToken(context.Context, string, string) (auth.Claims, error) {
	return auth.Claims{}, nil
}

func TestCostlyOfferIsRefusedBeforeItIsAnswered(t *testing.T) {
	const header = "v=0\r\no=- 1 1 IN IP4 0.0.0.0\r\ns=-\r\nt=0 0\r\nm=video 9 UDP/TLS/RTP/SAVPF 96\r\n"
	var feedback []string
	for index := range maxFeedbackCount + 1 {
		feedback = append(feedback, fmt.Sprintf("a=rtcp-fb:* %d\r\n", index))
	}
	var codecs strings.Builder
	for index := range 255 {
		fmt.Fprintf(&codecs, "a=rtpmap:%d VP8/90000\r\n", index)
	}
	server := &Server{config: Config{Gateway: permissiveGateway{}}}
	for attributes, isValid := range map[string]bool{
		strings.Repeat(strings.Join(feedback[1:], ""), 60):            true,
		codecs.String() + strings.Join(feedback[1:], ""):              false,
		"a=rtcp-fb:*" + strings.Repeat(" ", 970) + "x\r\n":            false,
		strings.Join(feedback, ""):                                    false,
		strings.Repeat(feedback[0], maxAttributeCount+1):              false,
		"a=fmtp:96 " + strings.Repeat(";", maxAttributeSize) + "\r\n": false,
	} {
		request := httptest.NewRequestWithContext(t.Context(), http.MethodPost, "/", strings.NewReader(header+attributes))
		request.Header.Set("Authorization", "Bearer token")
		request.Header.Set("Content-Type", sdpMediaType)
		if _, err := server.readOffer(request); (err == nil) != isValid {
			t.Errorf("attributes of %d bytes: error %v, expected validity %v", len(attributes), err, isValid)
		}
	}
}
