package store

import (
	"context"

	"zuhra.academy/classroom/internal/floor/directory"
	"zuhra.academy/classroom/internal/gateway/httpapi"
)

// ChangeRecord commits the command that newCommand derives from record. It derives another from the newest record only after the
// directory has stored a refusal, so at most one takes effect. It writes also if nothing differs, because only that keeps a delayed
// earlier write from taking effect afterward.
func (s *Store) ChangeRecord(
	ctx context.Context, record directory.ClassRecord, newCommand func(directory.ClassRecord) (directory.Command, error),
) error {
	defer s.InvalidateRecords()
	for {
		command, err := newCommand(record)
		if err != nil {
			return err
		}
		command.Route = record.Route
		switch result, err := s.Directory.RunCommand(ctx, command); {
		case err != nil:
			return httpapi.NewUnavailableError(err)
		case len(result.Records) == 0:
			return NewClassNotFoundError(record.Name)
		case !result.IsConflict:
			return nil
		default:
			record = result.Records[0]
		}
	}
}

// InvalidateRecords outdates the cached records of all classes. Every change of a record through this gateway calls it.
func (s *Store) InvalidateRecords() { s.recordChangeCount.Add(1) }

// GetRecordVersion returns a number that InvalidateRecords raises. It belongs in the key of every cached result that uses a record.
func (s *Store) GetRecordVersion() uint64 { return s.recordChangeCount.Load() }
