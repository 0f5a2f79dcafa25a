package cluster

import (
	"fmt"
	"net"
	"os"
	"os/exec"
	"runtime"
	"strings"
	"syscall"

	"golang.org/x/sys/unix"
)

const deviceName = "link"

// namespace is a network namespace whose only way out is a TUN device of this process.
type namespace struct {
	// path names a descriptor of the namespace for nsenter. It is empty for this process's own namespace.
	path   string
	device int
}

// configureClientNamespace refuses a namespace that is in use, because it changes the loopback interface.
func configureClientNamespace() (*namespace, error) {
	interfaces, err := net.Interfaces()
	if err != nil {
		return nil, err
	}
	for _, networkInterface := range interfaces {
		if networkInterface.Flags&net.FlagUp != 0 {
			return nil, fmt.Errorf("interface %s is up: expected a new namespace from `unshare --net --map-root-user`",
				networkInterface.Name)
		}
	}
	device, err := createDevice(func(group Host) Host { return group })
	return &namespace{device: device}, err
}

func createNamespace(host Host) (*namespace, error) {
	created, result := &namespace{}, make(chan error)
	go func() {
		// The thread stays locked, so that it exits with this goroutine and runs no other in the new namespace.
		runtime.LockOSThread()
		result <- created.configureOnThread(host)
	}()
	return created, <-result
}

func (n *namespace) configureOnThread(host Host) error {
	if err := unix.Unshare(unix.CLONE_NEWNET); err != nil {
		return fmt.Errorf("create a network namespace: %w", err)
	}
	descriptor, err := unix.Open("/proc/thread-self/ns/net", unix.O_RDONLY|unix.O_CLOEXEC, 0)
	if err != nil {
		return fmt.Errorf("open the network namespace: %w", err)
	}
	n.path = fmt.Sprintf("/proc/%d/fd/%d", os.Getpid(), descriptor)
	n.device, err = createDevice(func(Host) Host { return host })
	return err
}

// createDevice adds a TUN device to the calling thread's namespace. Its address in each client group's subnet ends with getHost(group).
func createDevice(getHost func(group Host) Host) (descriptor int, err error) {
	if descriptor, err = unix.Open("/dev/net/tun", unix.O_RDWR|unix.O_CLOEXEC, 0); err != nil {
		return 0, fmt.Errorf("open /dev/net/tun: %w", err)
	}
	request, err := unix.NewIfreq(deviceName)
	if err != nil {
		return 0, err
	}
	request.SetUint16(unix.IFF_TUN | unix.IFF_NO_PI)
	if err := unix.IoctlIfreq(descriptor, unix.TUNSETIFF, request); err != nil {
		return 0, fmt.Errorf("create the TUN device: %w", err)
	}
	// The addresses are those of loopback, on which gateways serve plain HTTP and accept a plain webhook URL.
	if err := os.WriteFile("/proc/sys/net/ipv4/conf/"+deviceName+"/route_localnet", []byte("1"), 0); err != nil {
		return 0, err
	}
	var script strings.Builder
	script.WriteString("link set lo up\naddress del 127.0.0.1/8 dev lo\naddress add 127.0.0.1/32 dev lo\n")
	fmt.Fprintf(&script, "link set dev %s up mtu %d txqueuelen %d\n", deviceName, maxPacketSize, queueLength)
	for _, group := range listClientGroups() {
		fmt.Fprintf(&script, "address add %s%d/24 dev %s\n", FormatAddressPrefix(group), getHost(group), deviceName)
	}
	_, err = runCommand(script.String(), "ip", "-batch", "-")
	return descriptor, err
}

func (n *namespace) writePacket(content []byte) {
	// An os.File would serialize the writers, and one that is preempted would stall every link.
	if _, err := unix.Write(n.device, content); err != nil {
		panic(fmt.Errorf("write the TUN device: %w", err))
	}
}

// newCommand returns a command that runs in the namespace, and gets SIGKILL when this process exits.
// A starting node must not delay the emulated links of the others, so it has a lower priority.
func (n *namespace) newCommand(arguments ...string) *exec.Cmd {
	command := exec.Command("nsenter", append([]string{"--net=" + n.path, "nice", "-n", "5"}, arguments...)...)
	command.SysProcAttr = &syscall.SysProcAttr{Pdeathsig: syscall.SIGKILL}
	return command
}
