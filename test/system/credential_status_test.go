package system

import (
	"crypto/x509"
	"encoding/pem"
	"fmt"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"zuhra.academy/classroom/internal/auth"
	"zuhra.academy/classroom/internal/config"
)

func TestStatusNamesAnExpiredHTTPSCertificate(t *testing.T) {
	t.Parallel()
	cluster := startIdleCluster(t)
	expired := requireValue(auth.NewClientCertificate(time.Now().AddDate(-11, 0, 0)))
	content := slices.Concat(pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: expired.Leaf.Raw}),
		pem.EncodeToMemory(&pem.Block{Type: "PRIVATE KEY", Bytes: requireValue(x509.MarshalPKCS8PrivateKey(expired.PrivateKey))}))
	gateway := cluster.Config.GetNodes(config.RoleGateway)[0]
	gateway.TLSCertificate, gateway.TLSKey = "https.crt", "https.key"
	for _, name := range []string{gateway.TLSCertificate, gateway.TLSKey} {
		requireSuccess(t, os.WriteFile(filepath.Join(cluster.Config.SecretsDirectory, name), content, 0o600))
	}
	requireSuccess(t, cluster.Config.Save(cluster.ConfigPath))
	requireSuccess(t, cluster.RestartNode(gateway.ID))
	requireSuccess(t, cluster.WaitUntilReady(t.Context(), gateway.ID))
	reloadNodes(t, cluster)
	requireCommandFailure(t, cluster, "status", "on gateway-1, tls_certificate is valid only from")
	writeHTTPSCertificate(t, cluster.Config.SecretsDirectory)
	reloadNodes(t, cluster)
	waitUntil(t, "status succeeds", func() bool {
		_, err := runCommand(t, filepath.Dir(cluster.ConfigPath), "status")
		return err == nil
	})
}

func TestStatusNamesAGatewayWithoutTheKeysOfTheSignIn(t *testing.T) {
	t.Parallel()
	cluster := startIdleCluster(t)
	provider := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, request *http.Request) {
		if request.URL.Path == "/keys" {
			fmt.Fprintf(w, `{"keys":[{"kty":"OKP","crv":"Ed25519","x":%q}]}`, strings.Repeat("A", 43))
		}
	}))
	defer provider.Close()
	setKeySetPath := func(path string) {
		cluster.Config.Tokens = auth.Provider{KeySetURL: provider.URL + path, Audience: "classroom"}
		requireSuccess(t, cluster.Config.Save(cluster.ConfigPath))
		reloadNodes(t, cluster)
	}
	setKeySetPath("/empty")
	requireCommandFailure(t, cluster, "status", "on gateway-1, no key has been fetched from jwks_url")
	setKeySetPath("/keys")
	requireOutput(t, cluster, "status", "ready")
}
