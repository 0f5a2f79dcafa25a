// Command promises checks the product's promises from outside: it uses only the Go client, the HTTP API and the classroom binary.
package main

import (
	"context"
	"os"
	"os/signal"
	"strings"
	"syscall"

	"github.com/alecthomas/kong"

	"zuhra.academy/classroom/promises/faults"
)

func main() {
	var commands struct {
		Run    runCommand    `cmd:"" help:"Start a cluster in a new network namespace, record classes under faults, and check the history."`
		Record recordCommand `cmd:"" help:"Record classes on a running cluster, whose faults are injected from outside."`
		Check  checkCommand  `cmd:"" help:"Check a recorded history."`
		Show   showCommand   `cmd:"" help:"Print one session of a recorded history."`
	}
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	defer stop()
	parsed := kong.Parse(&commands, kong.BindTo(ctx, (*context.Context)(nil)), kong.Vars{"faults": strings.Join(faults.ListNames(), ", ")})
	parsed.FatalIfErrorf(parsed.Run())
}
