package config

import (
	"crypto/ed25519"
	"crypto/x509"
	"encoding/pem"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"time"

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

// During a rotation, the PEM header rotationHeader of the second key tells whether it is the new or the old one.
const rotationHeader, rotationNext, rotationPrevious = "Rotation", "next", "previous"

func newSecondKey(blockType string, key []byte, rotation string) *pem.Block {
	return &pem.Block{Type: blockType, Headers: map[string]string{rotationHeader: rotation}, Bytes: key}
}

// AddKey appends a new key, which nodes accept and do not use yet.
func (c *Cluster) AddKey(kind KeyKind) error {
	return c.editKeys(kind, func(keys []*pem.Block) ([]*pem.Block, error) {
		if len(keys) > 1 {
			return nil, fmt.Errorf("there are already %d %s keys; finish that rotation with the steps use and retire", len(keys), kind)
		}
		if kind == KeyToken {
			_, private, err := ed25519.GenerateKey(nil)
			if err != nil {
				return nil, err
			}
			der, err := x509.MarshalPKCS8PrivateKey(private)
			return append(keys, newSecondKey(pemPrivateKey, der, rotationNext)), err
		}
		retiredIDs, err := readRetiredKeyIDs(keys[0])
		if err != nil {
			return nil, err
		}
		key, err := auth.GenerateNextTicketKey(keys[0].Bytes, retiredIDs)
		return append(keys, newSecondKey(pemTicketKey, key, rotationNext)), err
	})
}

// UseKey makes the newer of two keys the one that seals or signs. A repetition changes nothing.
func (c *Cluster) UseKey(kind KeyKind) error {
	return c.editKeys(kind, func(keys []*pem.Block) ([]*pem.Block, error) {
		if len(keys) != 2 {
			return nil, fmt.Errorf("the number of %s keys is %d, expected 2; start with the step add", kind, len(keys))
		}
		if keys[1].Headers[rotationHeader] == rotationPrevious {
			return keys, nil
		}
		keyInUse := &pem.Block{Type: keys[1].Type, Bytes: keys[1].Bytes}
		var err error
		if kind == KeyTicket {
			keyInUse.Headers, err = getInheritedHeaders(keys)
		}
		return []*pem.Block{keyInUse, newSecondKey(keys[0].Type, keys[0].Bytes, rotationPrevious)}, err
	})
}

// RetireKeys deletes every key but the one in use, unless that is the older one.
func (c *Cluster) RetireKeys(kind KeyKind) error {
	return c.editKeys(kind, func(keys []*pem.Block) ([]*pem.Block, error) {
		if len(keys) > 1 && keys[1].Headers[rotationHeader] == rotationNext {
			return nil, fmt.Errorf("the old %s key is still in use; the step use precedes retire", kind)
		}
		if kind == KeyTicket {
			return retireTicketKeys(keys)
		}
		return keys[:1], nil
	})
}

func (c *Cluster) editKeys(kind KeyKind, edit func(keys []*pem.Block) ([]*pem.Block, error)) error {
	name, blockType := kind.getFile()
	before, err := readPEMBlocks(c.getSecretPath(name), blockType)
	if err != nil {
		return err
	}
	generation, err := readKeyGeneration(before)
	if err != nil {
		return err
	}
	after, err := edit(slices.Clone(before))
	if err == nil && kind == KeyToken {
		err = c.replacePublicKeys(getBlockContents(before), getBlockContents(after))
	}
	if err != nil {
		return err
	}
	if kind == KeyTicket && !slices.Equal(before, after) {
		advanceKeyGeneration(after, generation, time.Now())
	}
	return writePEMBlocks(c.getSecretPath(name), after)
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

func writePEMFile(path, blockType string, contents [][]byte) error {
	var blocks []*pem.Block
	for _, content := range contents {
		blocks = append(blocks, &pem.Block{Type: blockType, Bytes: content})
	}
	return writePEMBlocks(path, blocks)
}

func writePEMBlocks(path string, blocks []*pem.Block) error {
	var data []byte
	for _, block := range blocks {
		data = append(data, pem.EncodeToMemory(block)...)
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
	if err := os.Rename(file.Name(), path); err != nil {
		return err
	}
	return SyncParentDirectory(path)
}

// SyncParentDirectory makes the name of the file at path durable.
func SyncParentDirectory(path string) error {
	directory, err := os.Open(filepath.Dir(path))
	if err != nil {
		return err
	}
	return errors.Join(directory.Sync(), directory.Close())
}
