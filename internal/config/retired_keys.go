package config

import (
	"encoding/hex"
	"encoding/pem"
	"fmt"

	"zuhra.academy/classroom/internal/auth"
)

// retiredHeader is a PEM header of the ticket key in use. It has the IDs of the retired keys in hexadecimal, oldest first, so
// that a restarted gateway can tell their tickets from those of a key that it has yet to load.
const retiredHeader = "Retired"

func readRetiredKeyIDs(keyInUse *pem.Block) ([]byte, error) {
	text := keyInUse.Headers[retiredHeader]
	ids, err := hex.DecodeString(text)
	if err != nil || len(ids) > auth.MaxRetiredKeyCount {
		return nil, fmt.Errorf("header %s is %q, expected at most %d hexadecimal bytes", retiredHeader, text, auth.MaxRetiredKeyCount)
	}
	return ids, nil
}

// retireTicketKeys returns the first of keys, with the IDs of the others in its retiredHeader.
func retireTicketKeys(keys []*pem.Block) ([]*pem.Block, error) {
	ids, err := readRetiredKeyIDs(keys[0])
	if err != nil {
		return nil, err
	}
	for _, key := range keys[1:] {
		id, err := auth.GetTicketKeyID(key.Bytes)
		if err != nil {
			return nil, err
		}
		ids = append(ids[max(len(ids)+1-auth.MaxRetiredKeyCount, 0):], id)
		keys[0].Headers[retiredHeader] = hex.EncodeToString(ids)
	}
	return keys[:1], nil
}

func loadTicketSealer(path string) (*auth.TicketSealer, error) {
	keys, err := readPEMBlocks(path, pemTicketKey)
	if err != nil {
		return nil, err
	}
	sealer, err := newTicketSealer(keys)
	if err != nil {
		return nil, fmt.Errorf("%s: %w", path, err)
	}
	retiredIDs, err := readRetiredKeyIDs(keys[0])
	if err != nil {
		return nil, fmt.Errorf("%s: %w", path, err)
	}
	generation, err := readKeyGeneration(keys)
	if err != nil {
		return nil, fmt.Errorf("%s: %w", path, err)
	}
	sealer.SetRetiredKeyIDs(retiredIDs)
	sealer.SetGeneration(generation)
	return sealer, nil
}
