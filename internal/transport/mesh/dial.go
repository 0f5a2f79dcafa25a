package mesh

import (
	"context"
	"crypto/tls"
	"math/rand/v2"
	"net"
	"time"

	"zuhra.academy/classroom/internal/auth"
)

// outage is the time during which a peer has reported no progress on any connection. It sets the backoff of the dials.
type outage struct {
	startedAt, nextDialAt time.Time
	hasWarned             bool
}

// dialPeer returns a connection with a complete handshake, or nil once ctx is canceled. It runs one handshake at a time, because the
// kernel of a paused or overloaded peer accepts every connection.
func (l *peerSender) dialPeer(ctx context.Context, o *outage) *tls.Conn {
	for ctx.Err() == nil {
		tcp := l.connectTCP(ctx, o)
		if tcp == nil {
			break
		}
		timeout := min(max(time.Since(o.startedAt), dialTimeout), maxHandshakeTimeout)
		handshakeContext, cancel := context.WithTimeout(ctx, timeout)
		plain := l.mesh.newHandshakeConn(tcp)
		connection, err := plain.runClientHandshake(handshakeContext, l.mesh.newTLSConfig(auth.GetServerName(l.node)), l.hasPriority.Load())
		cancel()
		if err == nil {
			return connection
		}
		plain.Close()
		l.logDialFailure(ctx, o, err)
	}
	return nil
}

// connectTCP returns the first of overlapping attempts to succeed, or nil once ctx is canceled. An unanswered attempt costs the peer
// nothing, and with the overlap the recovery after a partition takes one interval, whatever the round-trip time.
func (l *peerSender) connectTCP(ctx context.Context, o *outage) net.Conn {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	type result struct {
		connection net.Conn
		err        error
	}
	results := make(chan result)
	for {
		select {
		case <-time.After(time.Until(o.nextDialAt)):
			o.nextDialAt = time.Now().Add(l.drawDialInterval(o))
			l.mesh.group.Go(func() {
				connection, err := (&net.Dialer{Timeout: dialTimeout}).DialContext(ctx, "tcp", l.mesh.getPeerAddress(l.node).String())
				select {
				case results <- result{connection, err}:
				case <-ctx.Done():
					if err == nil {
						connection.Close()
					}
				}
			})
		case <-l.redial:
			o.nextDialAt = time.Time{}
		case attempt := <-results:
			if attempt.err == nil {
				return attempt.connection
			}
			l.logDialFailure(ctx, o, attempt.err)
		case <-ctx.Done():
			return nil
		}
	}
}

// drawDialInterval returns the time until the next attempt, with a jitter of 25% in each direction.
func (l *peerSender) drawDialInterval(o *outage) time.Duration {
	limit := maxDialInterval
	if l.isPermanent.Load() {
		limit = maxPermanentDialInterval
	}
	interval := min(max(time.Since(o.startedAt)/dialBackoffDivisor, dialInterval), limit)
	return interval*3/4 + rand.N(interval/2)
}

func (l *peerSender) logDialFailure(ctx context.Context, o *outage, err error) {
	if ctx.Err() == nil && !o.hasWarned && time.Since(o.startedAt) > dialTimeout {
		o.hasWarned = true
		l.mesh.config.Logger.Warn("peer is unreachable", "peer", l.node, "address", l.mesh.getPeerAddress(l.node).String(), "error", err)
	}
}
