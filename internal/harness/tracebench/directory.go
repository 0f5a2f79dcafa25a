package tracebench

import (
	"crypto/sha256"
	"encoding/hex"
	"fmt"
	"os"
	"path/filepath"
	"strings"

	"zuhra.academy/classroom/internal/harness/scenario"
)

// Link is a recorded link. Up is nil if only the downlink was recorded.
type Link struct {
	Name     string
	Down, Up *scenario.TraceFile
}

// LoadDirectory loads the links in directory, ordered by name. A link is a file NAME.mm or NAME.rate, or a pair such as
// NAME-down.mm and NAME-up.mm. Any of them may be compressed, with the further suffix ".gz". Other files are ignored.
func LoadDirectory(directory string) ([]Link, error) {
	entries, err := os.ReadDir(directory)
	if err != nil {
		return nil, err
	}
	var links []Link
	uplinks := map[string]*scenario.TraceFile{}
	for _, entry := range entries {
		name := strings.TrimSuffix(strings.ToLower(entry.Name()), ".gz")
		extension := filepath.Ext(name)
		if extension != ".mm" && extension != ".rate" {
			continue
		}
		file := new(scenario.TraceFile)
		if err := file.UnmarshalText([]byte(filepath.Join(directory, entry.Name()))); err != nil {
			return nil, err
		}
		if name, isUplink := strings.CutSuffix(strings.TrimSuffix(name, extension), "-up"); isUplink {
			uplinks[name] = file
		} else {
			links = append(links, Link{Name: strings.TrimSuffix(name, "-down"), Down: file})
		}
	}
	for index := range links {
		links[index].Up = uplinks[links[index].Name]
		delete(uplinks, links[index].Name)
	}
	for name, file := range uplinks {
		return nil, fmt.Errorf("the uplink %s has no downlink, expected a file such as %s-down.mm", file.Path, name)
	}
	if len(links) == 0 {
		return nil, fmt.Errorf("%s has no trace, expected files such as NAME-down.mm.gz or NAME.rate", directory)
	}
	return links, nil
}

// computeKey identifies the link's capacities and the options of a run, so that only like figures are compared.
func (l *Link) computeKey(options *Options) string {
	digest := sha256.New()
	fmt.Fprintln(digest, options.LossRate, options.QueueDepth, options.HasStage, options.Duration)
	for _, file := range []*scenario.TraceFile{l.Down, l.Up} {
		if file != nil {
			period := file.Trace.GetDuration()
			for at := period; at > 0; at -= period/1000 + 1 {
				fmt.Fprintln(digest, at, file.Trace.GetTotalSize(at))
			}
		}
	}
	return hex.EncodeToString(digest.Sum(nil)[:8])
}
