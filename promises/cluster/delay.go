package cluster

import (
	"fmt"
	"os"
	"slices"
	"time"

	"golang.org/x/sys/unix"

	"zuhra.academy/classroom/promises/history"
)

const (
	// delayMark is the firewall mark of packets that are routed through the TUN device. A kernel need not have netem.
	delayMark = 1
	// delayQueueLength bounds the packets in flight on one link.
	delayQueueLength = 1 << 12
	lossyDelay       = 40 * time.Millisecond
	maxPacketSize    = 1<<16 - 1
)

// regionDelays holds the one-way delay between each pair of Regions.
var regionDelays = [][]time.Duration{
	{0, 10 * time.Millisecond, 20 * time.Millisecond},
	{10 * time.Millisecond, 0, 30 * time.Millisecond},
	{20 * time.Millisecond, 30 * time.Millisecond, 0},
}

type link struct{ dialer, listener Host }

// mapDelays returns the one-way delay of each link that has one. The links of CleanClients have none.
func (c *Cluster) mapDelays() map[link]time.Duration {
	regionIndexes := map[Host]int{Members: slices.Index(Regions, c.memberRegion)}
	for index := range Regions {
		regionIndexes[FirstTeachers+Host(index)] = index
	}
	for _, node := range c.Nodes {
		regionIndexes[node.ID] = slices.Index(Regions, node.Region)
	}
	delays := map[link]time.Duration{}
	for _, node := range c.Nodes {
		delays[link{LossyClients, node.ID}] = lossyDelay
		for dialer, regionIndex := range regionIndexes {
			if delay := regionDelays[regionIndex][regionIndexes[node.ID]]; delay > 0 {
				delays[link{dialer, node.ID}] = delay
			}
		}
	}
	return delays
}

// startDelayDevice routes packets with delayMark through a TUN device, and returns them to the kernel after their link's delay.
// Its goroutines run until the process exits.
func (c *Cluster) startDelayDevice() error {
	descriptor, err := unix.Open("/dev/net/tun", unix.O_RDWR|unix.O_CLOEXEC, 0)
	if err != nil {
		return fmt.Errorf("open /dev/net/tun: %w", err)
	}
	request, err := unix.NewIfreq("delay")
	if err != nil {
		return err
	}
	request.SetUint16(unix.IFF_TUN | unix.IFF_NO_PI)
	if err := unix.IoctlIfreq(descriptor, unix.TUNSETIFF, request); err != nil {
		return fmt.Errorf("create the TUN device: %w", err)
	}
	settings := map[string]string{"delay/route_localnet": "1", "delay/accept_local": "1", "delay/rp_filter": "0", "all/rp_filter": "0"}
	for name, value := range settings {
		if err := os.WriteFile("/proc/sys/net/ipv4/conf/"+name, []byte(value), 0); err != nil {
			return err
		}
	}
	script := fmt.Sprintf(`link set dev delay up mtu %d txqueuelen %d
		route add default dev delay table 100
		rule add pref 2 lookup local
		rule del pref 0
		rule add pref 1 fwmark %d lookup 100
`, maxPacketSize, delayQueueLength, delayMark)
	if _, err := runCommand(script, "ip", "-batch", "-"); err != nil {
		return err
	}
	go c.delayPackets(descriptor, c.mapDelays())
	return nil
}

type delayedPacket struct {
	due     time.Time
	content []byte
}

func (c *Cluster) delayPackets(device int, delays map[link]time.Duration) {
	const destinationOffset = 16 // In the IPv4 header.
	queues, buffer := map[link]chan delayedPacket{}, make([]byte, maxPacketSize)
	for {
		size, err := unix.Read(device, buffer)
		if err != nil {
			panic(fmt.Errorf("read the TUN device: %w", err))
		}
		key := link{Host(buffer[destinationOffset+2]), Host(buffer[destinationOffset+3])}
		if queues[key] == nil {
			queues[key] = make(chan delayedPacket, delayQueueLength)
			go c.writePackets(device, queues[key])
		}
		queues[key] <- delayedPacket{time.Now().Add(delays[key]), slices.Clone(buffer[:size])}
	}
}

// GetPacketLag returns how late the delayed packets have been so far.
func (c *Cluster) GetPacketLag() history.Lag {
	c.lagMutex.Lock()
	defer c.lagMutex.Unlock()
	return c.packetLag
}

func (c *Cluster) writePackets(device int, queue <-chan delayedPacket) {
	for packet := range queue {
		time.Sleep(time.Until(packet.due))
		c.lagMutex.Lock()
		c.packetLag.AddSample(time.Since(packet.due))
		c.lagMutex.Unlock()
		// An os.File would serialize the writers, and one that is preempted would stall every link.
		if _, err := unix.Write(device, packet.content); err != nil {
			panic(fmt.Errorf("write the TUN device: %w", err))
		}
	}
}
