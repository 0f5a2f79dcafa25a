package load

import (
	"context"
	"os"
	"path/filepath"
	"sync"

	"zuhra.academy/classroom/internal/config"
	"zuhra.academy/classroom/internal/harness/scrape"
)

// saveDebugPages writes the page at path of every node to directory/NAME+extension. A node that does
// not answer, as after a fault, gets a warning.
func saveDebugPages(ctx context.Context, nodes []config.Node, path, directory, extension string, warn func(string, ...any)) {
	var group sync.WaitGroup
	for index := range nodes {
		node := &nodes[index]
		group.Go(func() {
			body, err := scrape.FetchDebugPage(ctx, node, path)
			if err == nil {
				err = os.WriteFile(filepath.Join(directory, node.Name+extension), body, 0o644)
			}
			if err != nil {
				warn("%s%s is not saved: %v", node.Name, extension, err)
			}
		})
	}
	group.Wait()
}
