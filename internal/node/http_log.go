package node

import (
	"log"
	"log/slog"
	"regexp"
	"strings"
)

// socketAddress matches an IPv4 or IPv6 address with a port.
var socketAddress = regexp.MustCompile(`(\d{1,3}(\.\d{1,3}){3}|\[[[:xdigit:]:.]+(%[^\]]*)?\]):\d+`)

// redactingWriter logs each message without its addresses, which are personal data.
type redactingWriter struct{ logger *slog.Logger }

func (w redactingWriter) Write(message []byte) (int, error) {
	w.logger.Info("HTTP server error", "error", socketAddress.ReplaceAllString(strings.TrimSpace(string(message)), "ADDRESS"))
	return len(message), nil
}

// newHTTPErrorLog returns an http.Server's ErrorLog.
func newHTTPErrorLog(logger *slog.Logger) *log.Logger { return log.New(redactingWriter{logger}, "", 0) }
