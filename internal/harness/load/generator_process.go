package load

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"strconv"
	"sync/atomic"
	"syscall"

	"golang.org/x/sys/unix"
)

const (
	// socketsPerClient covers a cold reconnect, which can dial every relay of a join reply.
	socketsPerClient    = 9
	reservedDescriptors = 500
	// clientsPerLoop is the number of clients below which another loop is not worth its wake-ups.
	clientsPerLoop = 250
	// maxLoopsPerProcess bounds the loops that one garbage collection stops, and the CPUs that it takes at once.
	maxLoopsPerProcess = 7
	// prioritizedNiceness gives a thread nine times the default weight.
	prioritizedNiceness = -10
)

// generatorProcess is the coordinator's handle of a generator.
type generatorProcess struct {
	command  *exec.Cmd
	encoder  *json.Encoder
	decoder  *json.Decoder
	progress atomic.Pointer[generatorProgress]
}

// planGenerators returns the fewest processes that can open the clients' sockets and run their loops, but at least
// minProcessCount, and the loops of each. One CPU is left for the stage's loop, the proxies and the handshakes.
func planGenerators(clientCount, cpuCount int, descriptorLimit uint64, minProcessCount int) (processCount, loopCount int) {
	clientsPerProcess := max(1, int((float64(min(descriptorLimit, 1<<20))-reservedDescriptors)/socketsPerClient))
	totalLoopCount := max(1, min(cpuCount-1, clientCount/clientsPerLoop))
	processCount = max(
		minProcessCount,
		(clientCount+clientsPerProcess-1)/clientsPerProcess,
		(totalLoopCount+maxLoopsPerProcess-1)/maxLoopsPerProcess,
	)
	return processCount, max(1, (totalLoopCount+processCount/2)/processCount)
}

// growDescriptorTable makes room for the sockets of clientCount clients. Otherwise the kernel doubles
// the table during the run, and each time blocks the opening threads for about 25 ms.
func growDescriptorTable(clientCount int) error {
	highest := int(float64(clientCount)*socketsPerClient) + reservedDescriptors - 2 // Go's limit is one below the hard one
	descriptor, err := unix.FcntlInt(uintptr(unix.Stderr), unix.F_DUPFD_CLOEXEC, highest)
	if err != nil {
		return fmt.Errorf("reserve %d file descriptors for %d clients: %w", highest, clientCount, err)
	}
	return unix.Close(descriptor)
}

// startGenerator starts a generator that is killed when ctx ends. The caller must call stop.
func startGenerator(ctx context.Context, options *Options, share GeneratorOptions) (*generatorProcess, error) {
	command := exec.CommandContext(ctx, options.GeneratorBinary, "generate",
		"--seed", strconv.FormatUint(options.Scenario.Seed, 10), "--viewers", strconv.Itoa(options.ViewerCount),
		"--cluster", share.Cluster, "--run-id", share.RunID, "--cpu-profile", share.CPUProfile,
		"--relays-per-region", strconv.Itoa(options.Scenario.Cluster.RelaysPerRegion),
		"--name", share.Name, "--loop-count", strconv.Itoa(share.LoopCount),
		"--region-delays="+strconv.FormatBool(share.RegionDelays), "--no-gro="+strconv.FormatBool(share.DisableGRO),
		"--shared-sockets="+strconv.FormatBool(share.SharedSockets),
		"--exact-clients="+strconv.FormatBool(share.ExactClients), "--full-clients="+strconv.FormatBool(share.FullClients),
		"--", options.ScenarioPath)
	// Only the coordinator handles the terminal's Ctrl-C.
	command.SysProcAttr = &syscall.SysProcAttr{Setpgid: true}
	command.Stderr = os.Stderr
	input, err := command.StdinPipe()
	if err != nil {
		return nil, err
	}
	output, err := command.StdoutPipe()
	if err != nil {
		return nil, err
	}
	if err := command.Start(); err != nil {
		return nil, fmt.Errorf("start %s: %w", share.Name, err)
	}
	p := &generatorProcess{command: command, encoder: json.NewEncoder(input), decoder: json.NewDecoder(output)}
	p.progress.Store(new(generatorProgress))
	if options.PrioritizeGenerators {
		// The process group covers every thread, and later threads inherit the value.
		if err := unix.Setpriority(unix.PRIO_PGRP, command.Process.Pid, prioritizedNiceness); err != nil {
			p.stop()
			return nil, fmt.Errorf("set the niceness of %s to %d: %w", share.Name, prioritizedNiceness, err)
		}
	}
	return p, nil
}

func (p *generatorProcess) readMessage() (message generatorMessage, err error) {
	if err := p.decoder.Decode(&message); err != nil {
		return message, fmt.Errorf("generator process %d: %w", p.command.Process.Pid, errors.Join(err, p.command.Wait()))
	}
	return message, nil
}

func (p *generatorProcess) writeMessage(message coordinatorMessage) error {
	if err := p.encoder.Encode(message); err != nil {
		return fmt.Errorf("write to generator process %d: %w", p.command.Process.Pid, err)
	}
	return nil
}

// readRecords stores progress and passes on triggers until the generator sends its class records.
func (p *generatorProcess) readRecords(triggers chan<- trigger) (classRecords, error) {
	for {
		message, err := p.readMessage()
		if message.Trigger != nil {
			select {
			case triggers <- *message.Trigger:
			default: // The channel holds one for each fault, so only a repetition can find it full.
			}
			continue
		}
		if err != nil || message.Progress == nil {
			return message.Records, err
		}
		p.progress.Store(message.Progress)
	}
}

// readOutcome lets the generator finish with the merged records of its classes.
func (p *generatorProcess) readOutcome(merged classRecords) (*generatorOutcome, error) {
	if err := p.writeMessage(coordinatorMessage{MergedRecords: merged}); err != nil {
		return nil, err
	}
	message, err := p.readMessage()
	if err != nil {
		return nil, err
	}
	return message.Outcome, p.command.Wait()
}

// stop ends the process if it still runs. Both calls fail for one that has already been waited for.
func (p *generatorProcess) stop() {
	_ = p.command.Process.Kill()
	_ = p.command.Wait()
}
