// Command bad-carrier runs a class whose students are on four subnets, and impairs one that it chooses at random. Somebody then looks
// for it on the operator's page. It needs root in a network namespace of its own, ip, nsenter and nft:
//
//	go build -o /tmp/bad-carrier ./journal/experiments/bad-carrier
//	unshare --net --map-root-user sh -c 'ip link set lo up; /tmp/bad-carrier -binary bin/classroom -directory /tmp/trial & bash'
//
// The file answer in the directory names the carrier. Any process can join a subnet with nsenter and the process ID that is printed.
package main

import (
	"context"
	"flag"
	"fmt"
	"log"
	"math/rand/v2"
	"net"
	"net/netip"
	"os"
	"os/exec"
	"os/signal"
	"path/filepath"
	"syscall"
	"time"

	"github.com/maxmind/mmdbwriter"
	"github.com/maxmind/mmdbwriter/mmdbtype"

	"zuhra.academy/classroom/client"
	"zuhra.academy/classroom/internal/api"
	"zuhra.academy/classroom/internal/auth"
	"zuhra.academy/classroom/internal/config"
	localcluster "zuhra.academy/classroom/internal/dev/cluster"
	"zuhra.academy/classroom/internal/dev/demo"
)

var (
	binary       = flag.String("binary", "bin/classroom", "the classroom executable")
	directory    = flag.String("directory", "", "a new directory for the cluster")
	studentCount = flag.Int("students", 4, "the students of each subnet")
	impairment   = flag.String("rule", "meta l4proto udp numgen random mod 100 < 25 drop", "an nftables rule for the bad subnet's input")
	delay        = flag.Duration("delay", 2*time.Minute, "the time after which the impairment starts")
	gatewayURL   = flag.String("gateway", "", "internal: run the students whose tokens are the arguments")
)

var carriers, cities = []string{"Aravali Mobile", "Bay Fibre", "Coastal Telecom", "Deccan Net"}, []string{"Jaipur", "Pune"}

func requireValue[T any](value T, err error) T {
	if err != nil {
		log.Fatal(err)
	}
	return value
}

func runScript(ctx context.Context, script string) {
	if output, err := exec.CommandContext(ctx, "sh", "-ec", script).CombinedOutput(); err != nil && ctx.Err() == nil {
		log.Printf("%s: %v: %s", script, err, output)
	}
}

// runStudents repeats each join until the subnet's interface exists.
func runStudents(ctx context.Context) {
	for _, token := range flag.Args() {
		for ctx.Err() == nil {
			options := client.Options{Video: &client.VideoPreference{LayerCount: 1}}
			if _, err := client.Join(ctx, *gatewayURL, token, options); err == nil {
				break
			}
			time.Sleep(time.Second)
		}
	}
	<-ctx.Done()
}

func writeDatabase(path string) {
	tree := requireValue(mmdbwriter.New(mmdbwriter.Options{DatabaseType: "trial", IncludeReservedNetworks: true}))
	for index, name := range carriers {
		requireValue(0, tree.Insert(&net.IPNet{IP: net.IP{10, byte(index + 1), 0, 0}, Mask: net.CIDRMask(16, 32)}, mmdbtype.Map{
			"isp": mmdbtype.String(name), "city": mmdbtype.Map{"names": mmdbtype.Map{"en": mmdbtype.String(cities[index%2])}},
		}))
	}
	file := requireValue(os.Create(path))
	requireValue(tree.WriteTo(file))
	requireValue(0, file.Close())
}

func startSubnet(ctx context.Context, cluster *localcluster.Cluster, number int) (processID int) {
	arguments := []string{"-gateway", cluster.GetGatewayURL([]string{"north", "south"}[number/3])}
	for index := range *studentCount {
		user := client.UserID(fmt.Sprintf("student-%d-%d", number, index))
		arguments = append(arguments, requireValue(cluster.IssueToken("physics", auth.RoleStudent, user, "")))
	}
	command := exec.CommandContext(ctx, os.Args[0], arguments...)
	command.SysProcAttr = &syscall.SysProcAttr{Cloneflags: syscall.CLONE_NEWNET}
	requireValue(0, command.Start())
	runScript(ctx, fmt.Sprintf(`ip link add subnet%[1]d type veth peer name uplink netns %[2]d
		ip address add 10.%[1]d.0.1/24 dev subnet%[1]d; ip link set subnet%[1]d up
		nsenter --net --target %[2]d sh -ec 'ip address add 10.%[1]d.0.2/24 dev uplink; ip link set uplink up; ip link set lo up
			ip route add default via 10.%[1]d.0.1'`, number, command.Process.Pid))
	fmt.Printf("Subnet 10.%d.0.0/16 has the process %d.\n", number, command.Process.Pid)
	return command.Process.Pid
}

func main() {
	flag.Parse()
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	defer stop()
	if *gatewayURL != "" {
		runStudents(ctx)
		return
	}
	runScript(ctx, "ip address replace 10.0.0.1/32 dev lo")
	cluster := requireValue(localcluster.Create(localcluster.Options{
		Directory: *directory, Binary: requireValue(filepath.Abs(*binary)), Address: netip.MustParseAddr("10.0.0.1"),
	}))
	defer func() { requireValue(0, cluster.Stop()) }()
	cluster.Config.AddressDatabases = []string{requireValue(filepath.Abs(filepath.Join(*directory, "addresses.mmdb")))}
	writeDatabase(cluster.Config.AddressDatabases[0])
	for _, gateway := range cluster.Config.GetNodes(config.RoleGateway) {
		// The browsers of the tests reach only loopback.
		gateway.PlainHTTP, gateway.HTTPListenAddress = true, netip.AddrPortFrom(netip.IPv4Unspecified(), gateway.HTTPAddress.Port())
	}
	requireValue(0, cluster.Config.Save(cluster.ConfigPath))
	requireValue(0, cluster.Start(ctx))
	requireValue(cluster.GetAdminClient().CreateClass(ctx, api.CreateClassRequest{Name: "physics"}))
	token := requireValue(cluster.IssueToken("physics", auth.RoleTeacher, "teacher", "Teacher"))
	teacher := requireValue(client.Join(ctx, cluster.GetGatewayURL(""), token, client.Options{}))
	go func() { log.Print(demo.RunTeacher(ctx, teacher, false)) }()
	var processIDs []int
	for index := range carriers {
		processIDs = append(processIDs, startSubnet(ctx, cluster, index+1))
	}
	fmt.Printf("Cluster file: %s\nOperator: http://127.0.0.1:%d/operator/#token=%s\n", cluster.ConfigPath,
		cluster.Config.GetNodes(config.RoleGateway)[0].HTTPAddress.Port(), cluster.GetAdminClient().AdminToken)
	badIndex := rand.IntN(len(carriers))
	requireValue(0, os.WriteFile(filepath.Join(*directory, "answer"), []byte(carriers[badIndex]+"\n"), 0o600))
	time.AfterFunc(*delay, func() {
		runScript(ctx, fmt.Sprintf(`nsenter --net --target %d nft 'add table ip faults
			add chain ip faults input { type filter hook input priority 0; }
			add rule ip faults input %s'`, processIDs[badIndex], *impairment))
	})
	<-ctx.Done()
}
