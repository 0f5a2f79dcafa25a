package gateway

import (
	"context"

	"zuhra.academy/classroom/internal/floor/directory"
)

// changeRecord commits the command that newCommand derives from record. It derives another from the newest record only after the
// directory has stored a refusal, so at most one takes effect. It writes also if nothing differs, because only that keeps a delayed
// earlier write from taking effect afterward.
func (g *Gateway) changeRecord(
	ctx context.Context, record directory.ClassRecord, newCommand func(directory.ClassRecord) (directory.Command, error),
) error {
	defer g.recordChangeCount.Add(1)
	for {
		command, err := newCommand(record)
		if err != nil {
			return err
		}
		command.Route = record.Route
		switch result, err := g.config.Directory.RunCommand(ctx, command); {
		case err != nil:
			return newUnavailableError(err)
		case len(result.Records) == 0:
			return newClassNotFoundError(record.Name)
		case !result.IsConflict:
			return nil
		default:
			record = result.Records[0]
		}
	}
}
