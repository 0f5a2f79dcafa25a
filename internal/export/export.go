// Package export turns a recording into one MP4 file. It reads the files that a player reads, draws the board, and leaves decoding,
// mixing and encoding to ffmpeg.
package export

import (
	"context"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"

	"zuhra.academy/classroom/internal/api"
)

// ReadFile returns a file of the recording. It must be safe for concurrent use.
type ReadFile func(ctx context.Context, name string) ([]byte, error)

// ReportProgress receives the name of the current step, and the share of it that is done.
type ReportProgress func(step string, share float64)

// WriteMP4 exports a recording to a new file at outputPath, which appears only once it is complete.
func WriteMP4(ctx context.Context, manifest *api.Recording, readFile ReadFile, outputPath string, reportProgress ReportProgress) error {
	if manifest.DurationSeconds == 0 {
		return fmt.Errorf("the recording of class %q is empty", manifest.Name)
	}
	if _, err := os.Lstat(outputPath); err == nil {
		return fmt.Errorf("output file %s exists; remove it or name another", outputPath)
	}
	if _, err := exec.LookPath("ffmpeg"); err != nil {
		return fmt.Errorf("an export needs ffmpeg: %w", err)
	}
	directory, err := os.MkdirTemp(filepath.Dir(outputPath), ".export-")
	if err != nil {
		return fmt.Errorf("write beside %s: %w", outputPath, err)
	}
	inputs, err := downloadInputs(ctx, readFile, manifest, directory, reportProgress)
	if err == nil {
		err = encodeOutput(ctx, inputs, reportProgress)
	}
	if err == nil {
		err = os.Rename(filepath.Join(directory, outputName), outputPath)
	}
	return errors.Join(err, os.RemoveAll(directory))
}
