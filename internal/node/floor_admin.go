package node

import (
	"crypto/sha256"
	"crypto/subtle"
	"crypto/x509"
	"fmt"
	"log/slog"
	"net/http"

	"zuhra.academy/classroom/internal/config"
	"zuhra.academy/classroom/internal/floor/replica"
)

// Paths of a floor node's commands on its debug address.
const (
	BackupPath        = "/floor/backup"
	ForceRecoveryPath = "/floor/force-recovery"
)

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
	mux.HandleFunc("GET "+BackupPath, func(w http.ResponseWriter, _ *http.Request) {
		// An error after the first byte leaves a stream that fails the client's verification.
		if err := server.WriteBackup(w); err != nil {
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
