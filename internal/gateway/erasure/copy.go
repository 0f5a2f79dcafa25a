package erasure

import (
	"bytes"
	"crypto/sha256"
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"os"
	"path/filepath"
	"sync"

	"github.com/cockroachdb/pebble/v2/vfs"

	"zuhra.academy/classroom/internal/api/status"
	"zuhra.academy/classroom/internal/config"
	"zuhra.academy/classroom/internal/durable"
	"zuhra.academy/classroom/internal/floor"
	"zuhra.academy/classroom/internal/floor/tombstone"
)

// CopySuffix makes the path of a node's Copy from that of its data directory, which a restore replaces.
const CopySuffix = ".tombstones"

// Copy is the tombstones on the disk of a floor node or a gateway. It is safe for concurrent use.
type Copy struct {
	path string

	mutex      sync.Mutex
	tombstones tombstone.Set
	isComplete bool
	// isDirty is set while the file lacks a change.
	isDirty bool
}

// storedCopy follows its SHA-256 in the file, because a damaged tombstone could name another class.
type storedCopy struct {
	Tombstones []*tombstone.Tombstone `cbor:"1,keyasint,omitempty"`
	IsComplete bool                   `cbor:"2,keyasint,omitempty"`
}

// OpenCopy reads the file at path. A file that it cannot read counts as lost, and the gateways then replace it.
func OpenCopy(path string, logger *slog.Logger) *Copy {
	c := &Copy{path: path}
	data, err := os.ReadFile(path)
	var stored storedCopy
	if err == nil {
		stored, err = decodeCopy(data)
	}
	if err == nil {
		c.tombstones.Add(stored.Tombstones...)
		c.isComplete = stored.IsComplete
	} else if !errors.Is(err, fs.ErrNotExist) {
		logger.Warn("cannot read the copy of the tombstones, so the other nodes' will replace it", slog.Any("error", err))
	}
	return c
}

func decodeCopy(data []byte) (stored storedCopy, err error) {
	body := data[min(len(data), sha256.Size):]
	if sum := sha256.Sum256(body); !bytes.HasPrefix(data, sum[:]) {
		return stored, fmt.Errorf("the checksum of %d bytes is wrong", len(data))
	}
	err = floor.DecodeBody(body, &stored)
	return stored, err
}

// AnswerQuery sets report.Tombstones if query has a request. A reply without an error describes only what the disk has.
func (c *Copy) AnswerQuery(query status.Query, report *status.Report) {
	if query.Tombstones == nil {
		return
	}
	var request tombstone.Request
	var reply tombstone.Reply
	err := floor.DecodeBody(query.Tombstones.Body, &request)
	if err == nil {
		reply, err = c.applyRequest(&request)
	}
	report.Tombstones = &status.TombstoneMessage{Body: floor.EncodeBody(&reply)}
	if err != nil {
		report.Tombstones.Error = err.Error()
	}
}

func (c *Copy) applyRequest(request *tombstone.Request) (reply tombstone.Reply, err error) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if len(c.tombstones.Add(request.Added...)) > 0 || request.IsComplete && !c.isComplete {
		c.isDirty, c.isComplete = true, c.isComplete || request.IsComplete
	}
	if c.isDirty {
		body := floor.EncodeBody(&storedCopy{Tombstones: c.tombstones.ListAfter(0), IsComplete: c.isComplete})
		sum := sha256.Sum256(body)
		if err = durable.CreateDirectory(vfs.Default, filepath.Dir(c.path)); err == nil {
			err = config.ReplaceFile(c.path, append(sum[:], body...), 0o600)
		}
		c.isDirty = err != nil
	}
	return c.tombstones.BuildReply(request, c.isComplete), err
}
