package config

import (
	"crypto/ed25519"
	"crypto/rand"
	"crypto/x509"
	"encoding/pem"
	"errors"
	"fmt"
	"os"
	"slices"

	"zuhra.academy/classroom/internal/auth"
)

// KeyKind is a kind of key that can be rotated.
type KeyKind string

// Key kinds.
const (
	KeyTicket KeyKind = "ticket"
	KeyToken  KeyKind = "token"
)

// getFile returns the file of private keys. Its first key seals or signs, and all are accepted.
func (k KeyKind) getFile() (name, blockType string) {
	if k == KeyTicket {
		return ticketKeyFile, pemTicketKey
	}
	return tokenSigningKeyFile, pemPrivateKey
}

// AddKey appends a new key, which nodes accept and do not use yet.
func (c *Cluster) AddKey(kind KeyKind) error {
	return c.editKeys(kind, func(keys [][]byte) ([][]byte, error) {
		if len(keys) > 1 {
			return nil, fmt.Errorf("there are already %d %s keys; finish that rotation with the steps use and retire", len(keys), kind)
		}
		if kind == KeyToken {
			_, private, err := ed25519.GenerateKey(nil)
			if err != nil {
				return nil, err
			}
			der, err := x509.MarshalPKCS8PrivateKey(private)
			return append(keys, der), err
		}
		for {
			key := make([]byte, auth.TicketKeySize)
			rand.Read(key)
			// One key in 256 has the ID of the current one.
			if _, err := auth.NewTicketSealer(keys[0], key); !errors.Is(err, auth.ErrTicketKeyID) {
				return append(keys, key), err
			}
		}
	})
}

// UseKey makes the other of two keys the one that seals or signs.
func (c *Cluster) UseKey(kind KeyKind) error {
	return c.editKeys(kind, func(keys [][]byte) ([][]byte, error) {
		if len(keys) != 2 {
			return nil, fmt.Errorf("the number of %s keys is %d, expected 2; start with the step add", kind, len(keys))
		}
		return [][]byte{keys[1], keys[0]}, nil
	})
}

// RetireKeys deletes every key but the one in use.
func (c *Cluster) RetireKeys(kind KeyKind) error {
	return c.editKeys(kind, func(keys [][]byte) ([][]byte, error) { return keys[:1], nil })
}

func (c *Cluster) editKeys(kind KeyKind, edit func(keys [][]byte) ([][]byte, error)) error {
	name, blockType := kind.getFile()
	before, err := readPEMFile(c.getSecretPath(name), blockType)
	if err != nil {
		return err
	}
	after, err := edit(slices.Clone(before))
	if err == nil && kind == KeyToken {
		err = c.replacePublicKeys(before, after)
	}
	if err != nil {
		return err
	}
	return writePEMFile(c.getSecretPath(name), blockType, after)
}

// replacePublicKeys makes the public keys follow the private ones, and keeps those of other signers.
func (c *Cluster) replacePublicKeys(privateBefore, privateAfter [][]byte) error {
	path := c.getSecretPath(tokenPublicKeyFile)
	public, err := readPEMFile(path, pemPublicKey)
	if err != nil {
		return err
	}
	for index, der := range slices.Concat(privateBefore, privateAfter) {
		private, err := parseSigningKey(der)
		if err != nil {
			return fmt.Errorf("%s: %w", tokenSigningKeyFile, err)
		}
		derived, err := x509.MarshalPKIXPublicKey(private.Public())
		if err != nil {
			return err
		}
		public = slices.DeleteFunc(public, func(other []byte) bool { return slices.Equal(other, derived) })
		if index >= len(privateBefore) {
			public = append(public, derived)
		}
	}
	return writePEMFile(path, pemPublicKey, public)
}

func writePEMFile(path, blockType string, blocks [][]byte) error {
	var data []byte
	for _, block := range blocks {
		data = append(data, pem.EncodeToMemory(&pem.Block{Type: blockType, Bytes: block})...)
	}
	return ReplaceFile(path, data, 0o600)
}

// ReplaceFile leaves either the old or the new content after a crash. It overwrites path+".new".
func ReplaceFile(path string, data []byte, mode os.FileMode) error {
	file, err := os.OpenFile(path+".new", os.O_WRONLY|os.O_CREATE|os.O_TRUNC, mode)
	if err != nil {
		return err
	}
	_, err = file.Write(data)
	if err := errors.Join(err, file.Sync(), file.Close()); err != nil {
		return errors.Join(err, os.Remove(file.Name()))
	}
	return os.Rename(file.Name(), path)
}
