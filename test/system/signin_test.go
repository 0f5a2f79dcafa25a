package system

import (
	"crypto/ed25519"
	"crypto/x509"
	"encoding/pem"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/golang-jwt/jwt/v5"

	"zuhra.academy/classroom/internal/api"
	"zuhra.academy/classroom/internal/config"
	localcluster "zuhra.academy/classroom/internal/dev/cluster"
	"zuhra.academy/classroom/internal/link"
)

func TestSignInsTokenForAnotherServiceIsNoAdmin(t *testing.T) {
	t.Parallel()
	cluster := requireValue(localcluster.Create(localcluster.Options{
		Directory: t.TempDir(), Binary: binaryPath,
		RewriteConfig: func(_ link.NodeID, nodeConfig *config.Cluster) error {
			nodeConfig.Tokens.Audience = "classroom"
			return nil
		},
	}))
	t.Cleanup(func() { requireSuccess(t, cluster.Stop()) })
	public, private, err := ed25519.GenerateKey(nil)
	requireSuccess(t, err)
	path := filepath.Join(cluster.Config.SecretsDirectory, "token.pub")
	block := pem.EncodeToMemory(&pem.Block{Type: "PUBLIC KEY", Bytes: requireValue(x509.MarshalPKIXPublicKey(public))})
	requireSuccess(t, os.WriteFile(path, append(requireValue(os.ReadFile(path)), block...), 0o600))
	requireSuccess(t, cluster.Start(t.Context()))

	listClasses := func(audience string) error {
		claims := jwt.MapClaims{"sub": "u1", "role": "admin", "aud": audience, "exp": time.Now().Add(time.Hour).Unix()}
		admin := cluster.GetAdminClient()
		admin.AdminToken = requireValue(jwt.NewWithClaims(jwt.SigningMethodEdDSA, claims).SignedString(private))
		_, err := admin.ListClasses(t.Context())
		return err
	}
	requireGatewayError(t, listClasses("billing"), api.CodeInvalidToken)
	requireSuccess(t, listClasses("classroom"))
	requireValue(cluster.GetAdminClient().ListClasses(t.Context()))
}
