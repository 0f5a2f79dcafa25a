//go:build linux

// Command phonelink runs the command in its arguments in a new network namespace, which reaches the caller's 127.0.0.0/8 only
// across one impaired access link. The link carries IP packets, so TCP's handshake and congestion control are the kernel's.
//
// It needs CAP_NET_ADMIN, which `unshare --net --map-root-user` gives. SIGUSR1 makes it append the link's byte counts to the
// file of -counters, as one line of JSON.
package main

import (
	"flag"
	"fmt"
	"log"
	"os"
	"os/exec"
	"os/signal"
	"runtime"
	"strings"
	"sync/atomic"
	"time"

	"golang.org/x/sys/unix"

	"zuhra.academy/classroom/internal/harness/netem"
)

const (
	mtu = 1500
	// maxPacketsInFlight exceeds the bandwidth-delay product of any phone's link.
	maxPacketsInFlight = 1 << 14
)

func main() {
	params := netem.Params{QueueDepth: 300 * time.Millisecond}
	flag.DurationVar(&params.Delay, "delay", 0, "delay in each direction")
	flag.Int64Var(&params.BitsPerSecond, "rate", 0, "IP bits per second in each direction, or 0 for no cap")
	countersPath := flag.String("counters", "", "file for the byte counts")
	flag.Parse()
	if err := runBehindLink(flag.Args(), params, *countersPath); err != nil {
		log.Fatal(err)
	}
}

func runBehindLink(args []string, params netem.Params, countersPath string) error {
	// Playwright talks to a browser through these descriptors.
	inherited := []*os.File{os.NewFile(3, "commands"), os.NewFile(4, "replies")}
	// A namespace belongs to a thread, and a child process inherits that of the thread that starts it.
	runtime.LockOSThread()
	server, err := openDevice("192.0.2.1")
	if err != nil {
		return err
	}
	if err := unix.Unshare(unix.CLONE_NEWNET); err != nil {
		return fmt.Errorf("create a network namespace: %w", err)
	}
	client, err := openDevice("192.0.2.2", "route add default dev phone")
	if err != nil {
		return err
	}
	var uplinkSize, downlinkSize atomic.Int64
	go forwardPackets(client, server, netem.NewPath(params, 1), &uplinkSize)
	go forwardPackets(server, client, netem.NewPath(params, 2), &downlinkSize)
	counters, err := os.Create(countersPath)
	if err != nil {
		return err
	}
	signals := make(chan os.Signal, 1)
	signal.Notify(signals, unix.SIGUSR1)
	go func() {
		for ; ; <-signals {
			_, _ = fmt.Fprintf(counters, `{"pid":%d,"timeMs":%d,"uplinkSize":%d,"downlinkSize":%d}`+"\n",
				os.Getpid(), time.Now().UnixMilli(), uplinkSize.Load(), downlinkSize.Load())
		}
	}()
	command := exec.Command(args[0], args[1:]...)
	command.Stdout, command.Stderr, command.ExtraFiles = os.Stdout, os.Stderr, inherited
	return command.Run()
}

// openDevice creates the TUN device "phone" in the thread's namespace. ipCommands are further lines for `ip -batch`.
func openDevice(address string, ipCommands ...string) (descriptor int, err error) {
	if descriptor, err = unix.Open("/dev/net/tun", unix.O_RDWR|unix.O_CLOEXEC, 0); err != nil {
		return 0, fmt.Errorf("open /dev/net/tun: %w", err)
	}
	request, err := unix.NewIfreq("phone")
	if err != nil {
		return 0, err
	}
	request.SetUint16(unix.IFF_TUN | unix.IFF_NO_PI)
	if err := unix.IoctlIfreq(descriptor, unix.TUNSETIFF, request); err != nil {
		return 0, fmt.Errorf("create the TUN device: %w", err)
	}
	command := exec.Command("ip", "-batch", "-")
	command.Stdin = strings.NewReader("address add " + address + "/24 dev phone\nlink set phone up\n" + strings.Join(ipCommands, "\n"))
	if output, err := command.CombinedOutput(); err != nil {
		return 0, fmt.Errorf("configure the TUN device: %w: %s", err, output)
	}
	return descriptor, os.WriteFile("/proc/sys/net/ipv4/conf/phone/route_localnet", []byte("1"), 0)
}

// forwardPackets copies packets across path, and adds the IP bytes that it delivers to deliveredSize.
func forwardPackets(source, destination int, path *netem.Path, deliveredSize *atomic.Int64) {
	type packet struct {
		arrival time.Time
		content []byte
	}
	start, inFlight := time.Now(), make(chan packet, maxPacketsInFlight)
	go func() {
		for packet := range inFlight {
			time.Sleep(time.Until(packet.arrival))
			deliveredSize.Add(int64(len(packet.content)))
			if _, err := unix.Write(destination, packet.content); err != nil {
				log.Fatalf("write the TUN device: %v", err)
			}
		}
	}()
	for {
		buffer := make([]byte, mtu)
		size, err := unix.Read(source, buffer)
		if err != nil {
			log.Fatalf("read the TUN device: %v", err)
		}
		if delivery := path.Send(time.Since(start), size-netem.HeaderSize); delivery.Count > 0 {
			inFlight <- packet{start.Add(delivery.Arrivals[0]), buffer[:size]}
		}
	}
}
