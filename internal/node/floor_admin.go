package node

import (
	"crypto/sha256"
	"crypto/subtle"
	"crypto/x509"
	"fmt"
	"log/slog"
	"net/http"
	"time"

	"zuhra.academy/classroom/internal/config"
	"zuhra.academy/classroom/internal/floor/replica"
)

// Paths of a floor node's commands on its debug address.
const (
	BackupPath        = "/floor/backup"
	ForceRecoveryPath = "/floor/force-recovery"
	// AllowStaleParameter in the query of BackupPath copies a node without asking its leaders.
	AllowStaleParameter = "allow-stale"
)

// BackupStallTimeout is how long either side of a backup waits for the other's next bytes.
const BackupStallTimeout = 30 * time.Second

// deadlineWriter fails a write that takes BackupStallTimeout. A backup keeps the store open, and so delays the node's exit.
type deadlineWriter struct{ response http.ResponseWriter }

func (w deadlineWriter) Write(data []byte) (int, error) {
	if err := http.NewResponseController(w.response).SetWriteDeadline(time.Now().Add(BackupStallTimeout)); err != nil {
		return 0, err
	}
	return w.response.Write(data)
}

// DeriveAuthorization returns the Authorization header of a floor node's commands. Only those who can
// read the node's private key can compute it.
func DeriveAuthorization(secrets *config.Secrets) (string, error) {
	key, err := x509.MarshalPKCS8PrivateKey(secrets.Certificate.PrivateKey)
	if err != nil {
		return "", fmt.Errorf("encode the node's private key: %w", err)
	}
	return fmt.Sprintf("Bearer %x", sha256.Sum256(append([]byte("floor commands\x00"), key...))), nil
}

func newFloorCommandHandler(server *replica.Server, authorization string, logger *slog.Logger) http.Handler {
	mux := http.NewServeMux()
	mux.HandleFunc("POST "+ForceRecoveryPath, func(http.ResponseWriter, *http.Request) { server.ForceRecovery() })
	mux.HandleFunc("GET "+BackupPath, func(w http.ResponseWriter, request *http.Request) {
		if !request.URL.Query().Has(AllowStaleParameter) {
			if err := server.WaitUntilCurrent(request.Context()); err != nil {
				http.Error(w, fmt.Sprintf("a backup could lack acknowledged writes: %v", err), http.StatusServiceUnavailable)
				return
			}
		}
		// An error after the first byte leaves a stream that fails the client's verification.
		if err := server.WriteBackup(deadlineWriter{w}); err != nil {
			logger.Warn("backup failed", "error", err)
			http.Error(w, err.Error(), http.StatusServiceUnavailable)
		}
	})
	return http.HandlerFunc(func(w http.ResponseWriter, request *http.Request) {
		if subtle.ConstantTimeCompare([]byte(request.Header.Get("Authorization")), []byte(authorization)) != 1 {
			http.Error(w, "the Authorization header does not match this node's key", http.StatusUnauthorized)
			return
		}
		mux.ServeHTTP(w, request)
	})
}
