package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"math"
	"net"
	"net/netip"
	"net/url"
	"os"
	"os/signal"
	"path/filepath"
	"runtime"
	"strings"
	"syscall"

	"github.com/alecthomas/kong"

	"zuhra.academy/classroom/internal/auth"
	"zuhra.academy/classroom/internal/config"
	"zuhra.academy/classroom/internal/cpu/quota"
	"zuhra.academy/classroom/internal/enrolment"
	"zuhra.academy/classroom/internal/node"
)

const joinFlagGroup = "enrolment"

// mediaNodeCommand runs a core or relay, either from the cluster file or by enrolment.
type mediaNodeCommand struct {
	configFlag
	Node      string    `arg:"" optional:"" help:"Name or ID of the node in the cluster file. Omit it with --join."`
	Enrolment joinFlags `embed:"" group:"enrolment"`
}

type joinFlags struct {
	Join           []string       `placeholder:"URL" help:"Enrol through these gateways, without a cluster file."`
	TokenFile      string         `placeholder:"FILE" help:"File with the output of 'classroom join-token create'."`
	Region         string         `placeholder:"NAME" help:"The machine's region."`
	Machine        string         `placeholder:"NAME" help:"Name of the machine. The default comes from its address."`
	Address        netip.Addr     `placeholder:"IP" help:"Address that nodes dial. The default is that of the route to the first gateway."`
	PublicAddress  netip.Addr     `placeholder:"IP" help:"Address that clients dial, if it differs."`
	ListenAddress  netip.Addr     `placeholder:"IP" help:"Address to bind, such as 0.0.0.0 in a container."`
	SecondAddress  netip.AddrPort `placeholder:"IP:PORT" help:"Further address for clients, such as one of IPv6."`
	FirstPort      uint16         `default:"7100" help:"First of three ports: media (UDP and TCP), control and debug."`
	DebugAddress   netip.AddrPort `placeholder:"IP:PORT" help:"Address of the metrics. The default is the third port on loopback."`
	Workers        int            `help:"Event loops of a relay. The default is one per CPU core."`
	EgressMbps     uint32         `help:"Bandwidth above which a relay sheds video."`
	StateDirectory string         `default:"classroom-state" placeholder:"DIR" help:"Holds the node's key and the cached membership."`
}

func (c *mediaNodeCommand) Run(ctx context.Context, parsed *kong.Context, logger *slog.Logger) error {
	if c.Node != "" {
		for _, element := range parsed.Path {
			if flag := element.Flag; flag != nil && flag.Group != nil && flag.Group.Key == joinFlagGroup {
				return fmt.Errorf("--%s applies only to a node that enrols, but %q names one of the cluster file", flag.Name, c.Node)
			}
		}
		return (&nodeCommand{c.configFlag, c.Node}).Run(ctx, parsed, logger)
	}
	// An enrolled node has no file to reload.
	signal.Ignore(syscall.SIGHUP)
	options, err := c.Enrolment.getJoinOptions(config.Role(parsed.Selected().Name))
	if err != nil {
		return err
	}
	return node.RunEnrolled(ctx, options, logger)
}

func (f *joinFlags) getJoinOptions(role config.Role) (options node.JoinOptions, err error) {
	if len(f.Join) == 0 || f.TokenFile == "" || f.Region == "" {
		return options, errors.New("expected the name of a node in the cluster file, or else --join, --token-file and --region")
	}
	text, err := os.ReadFile(f.TokenFile)
	if err == nil {
		options.Token, err = enrolment.ParseToken(string(text))
	}
	if err != nil {
		return options, fmt.Errorf("--token-file %s: %w", f.TokenFile, err)
	}
	for _, text := range f.Join {
		location, err := url.Parse(text)
		if err != nil || location.Hostname() == "" || location.Scheme != "https" && location.Scheme != "http" {
			return options, fmt.Errorf("--join is %q, expected a gateway's URL such as https://10.0.0.1:7000", text)
		}
		if !f.Address.IsValid() {
			f.Address, err = findLocalAddress(location.Hostname())
		}
		if err != nil {
			return options, fmt.Errorf("cannot find this machine's address; set --address: %w", err)
		}
	}
	machine := config.Machine{
		Name:   cmp.Or(f.Machine, "ip-"+strings.NewReplacer(".", "-", ":", "-").Replace(f.Address.WithZone("").String())),
		Region: f.Region, Address: f.Address, PublicAddress: f.PublicAddress,
	}
	options.Self = config.LayOutEnrolledNode(role, machine, f.FirstPort, min(runtime.GOMAXPROCS(0), int(math.Ceil(quota.ReadCPUCount()))))
	self := &options.Self
	self.WorkerCount, self.EgressMbps = cmp.Or(f.Workers, self.WorkerCount), f.EgressMbps
	self.SecondMediaAddress = f.SecondAddress
	self.DebugAddress = cmp.Or(f.DebugAddress, self.DebugAddress)
	if f.ListenAddress.IsValid() {
		self.MediaListenAddress = netip.AddrPortFrom(f.ListenAddress, self.MediaAddress.Port())
		self.ControlListenAddress = netip.AddrPortFrom(f.ListenAddress, self.ControlAddress.Port())
	}
	// Several nodes of one machine can share the flag's directory.
	options.GatewayURLs, options.StateDirectory = f.Join, filepath.Join(f.StateDirectory, fmt.Sprintf("%s-port-%d", role, f.FirstPort))
	described := self.GetDescription()
	// The node has no certificate yet.
	described.Fingerprint = auth.GetFingerprint(nil)
	return options, config.ValidateEnrolledNode(&described)
}

// findLocalAddress returns the source address of the route to host. Connecting a UDP socket sends no packet.
func findLocalAddress(host string) (netip.Addr, error) {
	socket, err := net.Dial("udp", net.JoinHostPort(host, "443"))
	if err != nil {
		return netip.Addr{}, err
	}
	return socket.LocalAddr().(*net.UDPAddr).AddrPort().Addr().Unmap(), socket.Close()
}
