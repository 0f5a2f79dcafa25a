package load

import (
	"context"
	"fmt"
	"io"
	"net/http"
	"os"
	"path/filepath"
	"sync"

	"zuhra.academy/classroom/internal/config"
)

func fetchDebugPage(ctx context.Context, node *config.Node, path string) ([]byte, error) {
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, "http://"+node.DebugAddress.String()+path, nil)
	if err != nil {
		return nil, err
	}
	response, err := http.DefaultClient.Do(request)
	if err != nil {
		return nil, err
	}
	defer response.Body.Close()
	if response.StatusCode != http.StatusOK {
		return nil, fmt.Errorf("GET %s: %s", request.URL, response.Status)
	}
	return io.ReadAll(response.Body)
}

// saveDebugPages writes the page at path of every node to directory/NAME+extension. A node that does
// not answer, as after a fault, gets a warning.
func saveDebugPages(ctx context.Context, nodes []config.Node, path, directory, extension string, warn func(string, ...any)) {
	var group sync.WaitGroup
	for index := range nodes {
		node := &nodes[index]
		group.Go(func() {
			body, err := fetchDebugPage(ctx, node, path)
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
