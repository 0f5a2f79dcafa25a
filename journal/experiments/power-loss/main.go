// Command power-loss checks with the public client that floor control keeps what it has acknowledged.
// journal/decisions/deployment.md describes the procedure.
//
// "write" draws and bans as fast as it can and appends each acknowledgement to a record, until the
// cluster stops answering. "verify" joins again and looks for everything in the record.
package main

import (
	"bufio"
	"context"
	"crypto/tls"
	"crypto/x509"
	"errors"
	"fmt"
	"net/http"
	"os"
	"strconv"
	"sync"
	"sync/atomic"
	"time"

	"github.com/alecthomas/kong"

	"zuhra.academy/classroom/client"
)

const (
	writerCount = 4
	// Every banInterval-th request is a ban.
	banInterval = 50
	// answerTimeout is the silence that counts as the loss of power.
	answerTimeout = 2 * time.Second
	verifyTimeout = time.Minute
)

var arguments struct {
	Mode       string `arg:"" enum:"write,verify"`
	Record     string `arg:"" help:"File with the ID of one acknowledged request on each line."`
	Gateway    string `required:"" help:"URL of a gateway."`
	Token      string `required:"" help:"A teacher's token."`
	Authority  []byte `required:"" type:"filecontent" help:"The cluster's ca.crt."`
	ServerName string `default:"node-1" help:"Name in the gateway's certificate."`
}

func main() {
	parsed := kong.Parse(&arguments)
	if arguments.Mode == "write" {
		parsed.FatalIfErrorf(writeUntilSilence())
	} else {
		parsed.FatalIfErrorf(verifyRecord())
	}
}

func joinClass(options client.Options) (*client.Client, error) {
	authority := x509.NewCertPool()
	authority.AppendCertsFromPEM(arguments.Authority)
	options.HTTPClient = &http.Client{Transport: &http.Transport{
		TLSClientConfig: &tls.Config{MinVersion: tls.VersionTLS13, RootCAs: authority, ServerName: arguments.ServerName},
	}}
	return client.Join(context.Background(), arguments.Gateway, arguments.Token, options)
}

func writeUntilSilence() error {
	record, err := os.OpenFile(arguments.Record, os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o644)
	if err != nil {
		return err
	}
	defer record.Close()
	teacher, err := joinClass(client.Options{})
	if err != nil {
		return err
	}
	// The process ends before the cluster returns, so it cannot repeat anything.
	defer teacher.Close()
	if err := teacher.WaitForPhase(context.Background(), client.PhaseOnStage); err != nil {
		return err
	}
	var lastID, count atomic.Uint64
	lastID.Store(uint64(time.Now().UnixMicro()))
	startedAt := time.Now()
	var group sync.WaitGroup
	for range writerCount {
		group.Go(func() {
			for id := lastID.Add(1); submitRequest(teacher, id) == nil; id = lastID.Add(1) {
				fmt.Fprintln(record, id)
				count.Add(1)
			}
		})
	}
	group.Wait()
	fmt.Printf("%d acknowledged in %v\n", count.Load(), (time.Since(startedAt) - answerTimeout).Round(time.Millisecond))
	return nil
}

func submitRequest(teacher *client.Client, id uint64) error {
	ctx, cancel := context.WithTimeout(context.Background(), answerTimeout)
	defer cancel()
	if id%banInterval == 0 {
		return teacher.BanStudent(ctx, client.UserID(fmt.Sprint(id)))
	}
	_, err := teacher.UpdateBoard(ctx, client.BoardOperation{
		Kind: client.BoardDraw, StrokeID: id, Width: 1, Points: []client.Point{{X: uint16(id)}},
	})
	return err
}

func verifyRecord() error {
	record, err := os.Open(arguments.Record)
	if err != nil {
		return err
	}
	defer record.Close()
	// Callbacks run on one goroutine, which owns state until Done.
	var state client.State
	var lastIndex atomic.Uint32
	var isLoaded atomic.Bool
	var pageErr error
	noteProgress := func() {
		lastIndex.Store(uint32(state.Index))
		missingPages := state.Board.GetMissingPages()
		isLoaded.Store(missingPages.IsEmpty())
	}
	teacher, err := joinClass(client.Options{
		OnSnapshot: func(snapshot *client.State) { state = *snapshot; noteProgress() },
		OnEvent:    func(event *client.Event) { state.Apply(event); noteProgress() },
		OnPage:     func(page *client.PageImage) { pageErr = errors.Join(pageErr, state.ApplyPage(page)); noteProgress() },
	})
	if err != nil {
		return err
	}
	ctx, cancel := context.WithTimeout(context.Background(), verifyTimeout)
	defer cancel()
	// Once this event has been applied, so has every earlier one.
	barrier, err := teacher.UpdateBoard(ctx, client.BoardOperation{Kind: client.BoardShowPage})
	for err == nil && (lastIndex.Load() < uint32(barrier) || !isLoaded.Load()) {
		time.Sleep(10 * time.Millisecond)
		err = ctx.Err()
	}
	teacher.Close()
	if <-teacher.Done(); err != nil || pageErr != nil {
		return errors.Join(err, pageErr)
	}
	count, lostCount := 0, 0
	for lines := bufio.NewScanner(record); lines.Scan(); count++ {
		id, err := strconv.ParseUint(lines.Text(), 10, 64)
		if err != nil {
			return err
		}
		if state.Board.FindVisibleStroke(0, id) == nil && !state.Exclusions[client.UserID(lines.Text())].IsBan {
			lostCount++
		}
	}
	if count == 0 || lostCount > 0 {
		return fmt.Errorf("%d of %d acknowledged requests are lost", lostCount, count)
	}
	fmt.Printf("all %d acknowledged requests are present\n", count)
	return nil
}
