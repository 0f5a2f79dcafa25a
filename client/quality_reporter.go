package client

import (
	"cmp"
	"context"
	"errors"
	"math/rand/v2"
	"net/http"
	"slices"
	"sync"
	"time"

	"zuhra.academy/classroom/internal/api"
	"zuhra.academy/classroom/internal/transport"
)

// This file sends a student's quality records to a gateway, at the times that the gateways choose (docs/quality.md).

const (
	qualitySampleInterval = 500 * time.Millisecond
	// A client that reaches no relay sends its first report within twice firstReportDelay. The others spread theirs over a further
	// firstReportSpread, because a gateway is busiest while a class joins.
	firstReportDelay, firstReportSpread = 7 * time.Second, 40 * time.Second
	// The wait after a failure doubles between these bounds.
	minReportRetry, maxReportRetry = 15 * time.Second, 5 * time.Minute
	reportTimeout                  = 20 * time.Second
)

// qualityReporter measures and reports one session of a student. It is safe for concurrent use.
type qualityReporter struct {
	gateways []*api.Client
	// reply is a copy of the session's join reply.
	reply JoinReply

	mutex sync.Mutex
	meter qualityMeter
}

// startQualityReports runs on the event loop, or before it starts. It replaces the reporter of the previous session.
func (c *Client) startQualityReports() {
	reporter := &qualityReporter{gateways: c.gateways, reply: *c.rejoin.reply, meter: qualityMeter{sampledAt: readWallClock()}}
	reporter.meter.previous = newQualitySample(Status{}, c.loop.GetStats())
	c.qualityReporter = reporter
	ctx, cancel := context.WithCancel(c.session)
	go reporter.sendReports(ctx)
	go func() {
		defer cancel()
		for isCurrent := true; isCurrent; {
			_, err := receiveValue(ctx, c, time.After(qualitySampleInterval))
			isCurrent, _ = callForValue(c, func(now Instant) bool {
				sample := newQualitySample(c.participant.GetStatus(now), c.loop.GetStats())
				if err != nil || c.qualityReporter != reporter || sample.Phase == PhaseEnded {
					return false
				}
				reporter.useMeter(func(meter *qualityMeter) { meter.addSample(readWallClock(), &sample) })
				return true
			})
		}
	}()
}

func newQualitySample(status Status, stats transport.Stats) qualitySample {
	return qualitySample{status, stats.UDP.SentBytes + stats.UDP.ReceivedBytes, stats.FailedHandshakes}
}

func (r *qualityReporter) useMeter(use func(*qualityMeter)) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	use(&r.meter)
}

// sendReports sends a last report once ctx is canceled. Each failure moves the reports to the next gateway.
func (r *qualityReporter) sendReports(ctx context.Context) {
	sleepUnlessCanceled := func(duration time.Duration) {
		select {
		case <-time.After(duration):
		case <-ctx.Done():
		}
	}
	sleepUnlessCanceled(firstReportDelay + rand.N(firstReportDelay))
	var wait, interval time.Duration
	r.useMeter(func(meter *qualityMeter) {
		if meter.hasReceived {
			wait = rand.N(firstReportSpread)
		}
	})
	for gatewayIndex, retry := 0, minReportRetry; ; {
		sleepUnlessCanceled(wait)
		isLast := ctx.Err() != nil
		receipt, err := r.sendReport(context.WithoutCancel(ctx), r.gateways[gatewayIndex%len(r.gateways)])
		switch {
		case isLast:
			if err != nil {
				// Nothing follows a second failure.
				_, _ = r.sendReport(context.WithoutCancel(ctx), r.gateways[(gatewayIndex+1)%len(r.gateways)])
			}
			return
		case err == nil:
			interval, retry = time.Duration(receipt.NextReportSeconds)*time.Second, minReportRetry
			wait = max(interval, minReportRetry)
		default:
			gatewayIndex++
			wait, retry = max(interval, retry+rand.N(retry/2)), min(2*retry, maxReportRetry)
		}
	}
}

func (r *qualityReporter) sendReport(ctx context.Context, gateway *api.Client) (receipt api.QualityReceipt, err error) {
	report := api.QualityReport{Session: r.reply.Identity.Session, SentAt: time.Now().Unix()}
	if r.useMeter(func(meter *qualityMeter) { report.Minutes = meter.listUnstoredMinutes() }); len(report.Minutes) == 0 {
		return receipt, nil
	}
	ctx, cancel := context.WithTimeout(ctx, reportTimeout)
	defer cancel()
	// Either token can outlast the other.
	var status int
	for _, token := range slices.Compact([]string{cmp.Or(r.reply.SessionToken, gateway.AdminToken), gateway.AdminToken}) {
		sender := api.Client{GatewayURL: gateway.GatewayURL, HTTPClient: gateway.HTTPClient, AdminToken: token}
		receipt, err = sender.ReportQuality(ctx, r.reply.Class.Name, r.reply.Class.ID, report)
		status = 0
		if refusal, isRefusal := errors.AsType[*GatewayError](err); isRefusal {
			status = refusal.Status
		}
		if status != http.StatusUnauthorized {
			break
		}
	}
	// Every gateway would refuse these minutes again, and with them the later ones.
	if err == nil || status/100 == 4 && status != http.StatusTooManyRequests {
		r.useMeter(func(meter *qualityMeter) { meter.markStored(report.Minutes) })
	}
	return receipt, err
}
