package config

import (
	"crypto"
	"crypto/x509"
	"errors"
	"fmt"
	"io/fs"
	"slices"
)

// readOwnTokenKeys returns the encoded public keys of the cluster's own signing keys. A machine that lacks those has the list
// that ExportMachine wrote.
func (c *Cluster) readOwnTokenKeys() ([][]byte, error) {
	private, err := parsePEMFile(c.getSecretPath(tokenSigningKeyFile), pemPrivateKey, parseSigningKey)
	if errors.Is(err, fs.ErrNotExist) || errors.Is(err, fs.ErrPermission) {
		public, err := readPEMFile(c.getSecretPath(ownTokenKeyFile), pemPublicKey)
		if err != nil {
			return nil, fmt.Errorf("%w; repeat `classroom export` for this machine, in the directory that has %s", err, tokenSigningKeyFile)
		}
		return public, nil
	}
	public := make([][]byte, len(private))
	for index := 0; index < len(private) && err == nil; index++ {
		public[index], err = x509.MarshalPKIXPublicKey(private[index].Public())
	}
	return public, err
}

// loadTokenKeys divides the keys of token.pub into the cluster's own and those of other signers.
func (c *Cluster) loadTokenKeys() (own, foreign []crypto.PublicKey, err error) {
	path := c.getSecretPath(tokenPublicKeyFile)
	blocks, err := readPEMFile(path, pemPublicKey)
	if err != nil {
		return nil, nil, err
	}
	ownBlocks, err := c.readOwnTokenKeys()
	if err != nil {
		return nil, nil, err
	}
	for index, block := range blocks {
		switch key, err := x509.ParsePKIXPublicKey(block); {
		case err != nil:
			return nil, nil, fmt.Errorf("%s: block %d: %w", path, index+1, err)
		case slices.ContainsFunc(ownBlocks, func(other []byte) bool { return slices.Equal(other, block) }):
			own = append(own, key)
		case c.Tokens.Audience == "":
			return nil, nil, fmt.Errorf("%s: block %d is another signer's key, so tokens.audience is required in the cluster file, "+
				"to refuse that signer's tokens for other services", path, index+1)
		default:
			foreign = append(foreign, key)
		}
	}
	return own, foreign, nil
}
