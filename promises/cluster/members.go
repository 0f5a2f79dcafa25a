package cluster

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"os"
	"os/exec"
	"regexp"
	"strconv"
	"strings"
	"syscall"
	"time"
)

const (
	// Members take three ports each from firstMemberPort, in turn.
	firstMemberPort, memberSlotCount = 7800, 30
	// memberTimeout outlasts every fault that takes the quorum.
	memberTimeout = 90 * time.Second
)

// ChurnMembers enrols one relay after another until ctx is canceled, and in turn stops, revokes or kills each. It can run beside
// the other methods. A member has the cuts and delays of its region.
func (c *Cluster) ChurnMembers(ctx context.Context, seed uint64) error {
	random := rand.New(rand.NewPCG(seed, firstMemberPort))
	for index := 0; ctx.Err() == nil; index++ {
		port := firstMemberPort + 3*(index%memberSlotCount)
		member := Node{
			Name: fmt.Sprint("member-", index), Region: c.memberRegion, DebugAddress: fmt.Sprint(FormatAddress(Members), ":", port+2),
		}
		command, err := c.startMember(member, port)
		if err != nil {
			return err
		}
		select {
		case <-time.After(time.Duration(5000+random.IntN(15_000)) * time.Millisecond):
		case <-ctx.Done():
		}
		if err := c.removeMember(member, command, []string{"stop", "revoke", "kill"}[index%3]); err != nil {
			return fmt.Errorf("%w; see %s", err, c.getPath(member, ".log"))
		}
	}
	return nil
}

// runOperatorCommand repeats a command of the binary until it succeeds, because a fault may have taken the quorum or the gateways.
func (c *Cluster) runOperatorCommand(arguments ...string) (output string, err error) {
	for deadline := time.Now().Add(memberTimeout); time.Now().Before(deadline); time.Sleep(time.Second) {
		if output, err = runCommand("", c.binary, append(arguments, "--config", c.path)...); err == nil {
			break
		}
	}
	return output, err
}

// startMember returns once the member is ready.
func (c *Cluster) startMember(member Node, port int) (*exec.Cmd, error) {
	token, tokenErr := c.runOperatorCommand("join-token", "create")
	if err := errors.Join(tokenErr, os.WriteFile(c.getPath(member, ".token"), []byte(token), 0o600)); err != nil {
		return nil, err
	}
	command := c.namespaces[Members].newCommand(c.binary, "relay", "--join", strings.Join(c.ListGatewayURLs(), ","),
		"--token-file", c.getPath(member, ".token"), "--region", member.Region, "--machine", member.Name, "--workers", "2",
		"--address", FormatAddress(Members), "--listen-address", "0.0.0.0", "--first-port", strconv.Itoa(port),
		"--debug-address", member.DebugAddress, "--state-directory", c.getPath(member, dataSuffix))
	if err := c.startWithLog(command, member); err != nil {
		return nil, err
	}
	ctx, cancel := context.WithTimeout(context.Background(), memberTimeout)
	defer cancel()
	for ; !isReady(ctx, member); time.Sleep(100 * time.Millisecond) {
		if ctx.Err() != nil {
			return nil, fmt.Errorf("%s has not enrolled after %v, see %s", member.Name, memberTimeout, c.getPath(member, ".log"))
		}
	}
	return command, nil
}

// removeMember requires that a stopped member exits with status 0, and a revoked one by itself with status 1.
func (c *Cluster) removeMember(member Node, command *exec.Cmd, action string) (err error) {
	slog.Info("removing a member", "member", member.Name, "action", action)
	expectedCode := 0
	switch action {
	case "stop":
		err = command.Process.Signal(syscall.SIGTERM)
	case "kill":
		expectedCode, err = -1, command.Process.Kill()
	default:
		expectedCode, err = 1, c.revokeMember(member)
	}
	if err != nil {
		return err
	}
	// The exit code shows this kill, and every result of Wait.
	defer time.AfterFunc(memberTimeout, func() { _ = command.Process.Kill() }).Stop()
	if _ = command.Wait(); command.ProcessState.ExitCode() != expectedCode {
		return fmt.Errorf("%s has exit code %d after the action %s, expected %d", member.Name, command.ProcessState.ExitCode(), action,
			expectedCode)
	}
	return nil
}

func (c *Cluster) revokeMember(member Node) error {
	list, err := c.runOperatorCommand("member", "list")
	match := regexp.MustCompile(`(\S+) +\S+ +` + member.Name + ` +active`).FindStringSubmatch(list)
	if match == nil {
		return errors.Join(fmt.Errorf("the list of members lacks %s:\n%s", member.Name, list), err)
	}
	_, err = c.runOperatorCommand("member", "revoke", match[1])
	return err
}
