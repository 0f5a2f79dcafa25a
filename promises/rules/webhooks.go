package rules

import (
	"slices"
	"strings"

	"zuhra.academy/classroom/promises/history"
)

// checkWebhooks checks the events of the class and of its HTTPLogs.
func checkWebhooks(c *class, r *result) {
	if c.webhooks == nil {
		return
	}
	isOwn := func(event history.Webhook) bool { return strings.HasPrefix(event.Data.Name+"-", c.Name+"-") }
	isDelivered, lastID := map[history.Webhook]bool{}, uint64(0)
	for _, event := range c.webhooks.Delivered {
		if isOwn(event) {
			r.expectTrue(isDelivered[event] || event.ID > lastID, "%+v first arrived after event %d", event, lastID)
		}
		isDelivered[event], lastID = true, max(lastID, event.ID)
	}
	counts := map[[2]string]int{}
	for _, event := range c.webhooks.Listed {
		if isOwn(event) {
			counts[[2]string{event.Data.Name, event.Type}]++
			r.expectTrue(isDelivered[event], "%+v is listed, and did not arrive with a valid signature", event)
		}
	}
	expected := [][2]string{{c.Name, "class.started"}, {c.Name, "class.ended"}}
	for _, log := range c.HTTPLogs {
		if slices.Contains(log.Audit, history.AuditRecord{Action: "end"}) {
			expected = append(expected, [2]string{log.ClassName, "class.ended"})
		}
	}
	for _, key := range expected {
		r.expectTrue(counts[key] == 1, "the list has %v %d times: expected once", key, counts[key])
	}
}
