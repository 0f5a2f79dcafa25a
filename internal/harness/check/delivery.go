package check

import "zuhra.academy/classroom/internal/class"

// drainState is what a client that stays connected after Leave applies in that time, the drain.
type drainState struct {
	// index ends the prefix of the class's events that the client has applied without a gap.
	index class.EventIndex
	// missingPages were missing at Leave, and have not been applied since.
	missingPages class.PageSet
}

func (d *drainState) applyEvent(event *class.Event) {
	if event.Index == d.index+1 {
		d.index++
	}
}

func (d *drainState) applySnapshot(snapshot []byte) {
	if state, err := class.DecodeStateHeader(snapshot); err == nil {
		d.index = max(d.index, state.Index)
	}
}

// selectDeliveryMetric returns the row that fails for an event or a page that was missing at Leave.
func selectDeliveryMetric(hasArrivedInDrain bool) metricID {
	if hasArrivedInDrain {
		return metricOverdueEvents
	}
	return metricLostEvents
}

// evaluateLostEvents counts the events acknowledged by the delivery limit that the client lacked at Leave.
func (r *Recorder) evaluateLostEvents() {
	due := r.findDeliveryLimit()
	// A joiner who waits is owed every event from when it has a connection.
	if max(r.config.Start, r.wait.toldAt, r.wait.refusedAt) > due.Add(-r.config.Link.getJoinAllowance()) {
		return
	}
	record := r.config.Class
	record.mutex.RLock()
	defer record.mutex.RUnlock()
	v := excuseIf(r.config.Link.isDeliveryExcused(due, r.end))
	pageWait := due.Add(deliveryTimeout).Sub(r.events.loadedAt)
	if missing := &r.events.missingPages; !missing.IsEmpty() && pageWait > record.data.getPageTimeout(missing) {
		r.addVerdict(selectDeliveryMetric(r.drain.missingPages.IsEmpty()), r.events.loadedAt, v)
	}
	for index := int(r.events.index) + 1; index < len(record.data.Events); index++ {
		if acknowledgements := record.data.Events[index].Acknowledgements; len(acknowledgements) > 0 && acknowledgements[0].Time <= due {
			r.addVerdict(selectDeliveryMetric(index <= int(r.drain.index)), acknowledgements[0].Time, v)
		}
	}
}
