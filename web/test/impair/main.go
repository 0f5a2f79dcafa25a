// Command impair forwards UDP to each address in its arguments across one impaired access link, and
// prints the forwarding addresses as one line of JSON. It runs until SIGTERM.
package main

import (
	"context"
	"encoding/json"
	"flag"
	"log"
	"net/netip"
	"os"
	"os/signal"
	"syscall"

	"zuhra.academy/classroom/internal/harness/netem"
	"zuhra.academy/classroom/internal/harness/netem/impair"
)

func main() {
	var params netem.Params
	flag.Float64Var(&params.LossRate, "loss", 0, "independent loss rate in each direction")
	flag.Float64Var(&params.BurstLossRate, "burst-loss", 0, "loss rate in bursts in each direction")
	flag.DurationVar(&params.Delay, "delay", 0, "delay in each direction")
	flag.Int64Var(&params.BitsPerSecond, "cap", 0, "IP bit/s in each direction, or 0 for no cap")
	seed := flag.Uint64("seed", 1, "seed of the loss trace")
	flag.Parse()
	if err := forwardTargets(flag.Args(), params, *seed); err != nil {
		log.Fatal(err)
	}
}

func forwardTargets(targets []string, params netem.Params, seed uint64) error {
	ctx, stop := signal.NotifyContext(context.Background(), syscall.SIGTERM)
	defer stop()
	proxy, err := impair.NewProxy()
	if err != nil {
		return err
	}
	uplink, downlink := proxy.NewPath(params, 2*seed), proxy.NewPath(params, 2*seed+1)
	addresses := make(map[string]netip.AddrPort)
	for _, text := range targets {
		target, err := netip.ParseAddrPort(text)
		if err != nil {
			return err
		}
		addresses[text], err = proxy.ForwardUDP(impair.Forwarding{Target: target, Forward: uplink, Reverse: downlink})
		if err != nil {
			return err
		}
	}
	if err := json.NewEncoder(os.Stdout).Encode(addresses); err != nil {
		return err
	}
	<-ctx.Done()
	return proxy.Close()
}
