package swarm

import "time"

// customLink is the link class whose parameters a seed draws. It gets the limits of customBase.
const customLink, customBase = "custom", "bad"

// drawLinks returns the keys that give the students their links. These last, so they stay within the
// reference workload's loss, delay and cap.
func (g *generator) drawLinks() object {
	if g.drawFeature() {
		return newObject("links", newObject("clean", 1))
	}
	var keys, shares object
	for _, name := range drawSubset(g, "clean", "fair", "poor", "bad", customLink) {
		if shares = addKeys(shares, name, g.drawInt(1, 3)); name == customLink {
			keys = newObject("link_classes", newObject(name, g.drawLinkClass()))
		}
	}
	return addKeys(keys, "links", shares)
}

func (g *generator) drawLinkClass() object {
	drawDirection := func() object {
		params := newObject("delay", g.drawDuration(5*time.Millisecond, 80*time.Millisecond))
		if lossRate := drawElement(g, 0, 0.05, 0.2, 0.39); g.drawFeature() {
			params = addKeys(params, "loss", lossRate, "burst_loss", 0)
		} else {
			params = addKeys(params, "loss", 0, "burst_loss", lossRate, "burst_duration",
				g.drawDuration(20*time.Millisecond, 160*time.Millisecond))
		}
		return append(params, drawSubset(g, newObject(
			"cap", g.drawBitrate(400_000, 5_000_000), "queue", g.drawDuration(50*time.Millisecond, time.Second), "policer", true,
			"reorder", g.drawShare(0, 0.3), "duplicate", g.drawShare(0, 0.2), "mtu", 1280,
		)...)...)
	}
	return newObject("base", customBase, "up", drawDirection(), "down", drawDirection())
}

// drawImpairment returns link parameters for a limited time, from harmless to unusable.
func (g *generator) drawImpairment() object {
	var params object
	for range g.drawInt(1, 2) {
		if next := g.drawParameter(); len(params) == 0 || next[0].Key != params[0].Key {
			params = append(params, next...)
		}
	}
	return params
}

func (g *generator) drawParameter() object {
	return drawElement(g,
		newObject("loss", g.drawShare(0.01, 0.4)),
		newObject("loss", g.drawShare(0.4, 0.95)),
		newObject("burst_loss", g.drawShare(0.05, 0.6), "burst_duration", g.drawDuration(20*time.Millisecond, time.Second)),
		newObject("delay", g.drawDuration(10*time.Millisecond, 2*time.Second)),
		newObject("jitter", g.drawDuration(5*time.Millisecond, 200*time.Millisecond), "reorder", g.drawShare(0, 0.5)),
		newObject("duplicate", g.drawShare(0.05, 1)),
		newObject("cap", g.drawBitrate(30_000, 3_000_000), "queue", g.drawDuration(20*time.Millisecond, 2*time.Second)),
		newObject("mtu", drawElement(g, 300, 1000)),
	)
}

func (g *generator) drawLinkChange() object {
	change := newObject("at", g.drawTime(), "duration", g.drawOutage(), "who", g.drawWho(true))
	direction := drawElement(g, "both", "up", "down")
	switch g.IntN(6) {
	case 0, 1:
		return addKeys(change, direction, newObject("outage", true))
	case 2:
		return addKeys(change, drawElement(g, "competing_flows", "competing_uploads"), g.drawInt(1, 2), "both",
			newObject("cap", g.drawBitrate(500_000, 4_000_000)))
	default:
		return addKeys(change, direction, g.drawImpairment())
	}
}

func (g *generator) drawWho(allowsTeacher bool) object {
	if allowsTeacher && g.drawBool(0.3) {
		return newObject("role", "teacher")
	}
	who := newObject("share", drawElement(g, 0.01, 0.3, 0.5, 1))
	if g.drawFeature() {
		who = addKeys(who, "role", drawElement(g, "volunteers", "viewers"))
	}
	return who
}
