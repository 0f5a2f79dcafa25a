package workload

import (
	"context"
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"slices"
	"sync"
	"time"

	standardwebhooks "github.com/standard-webhooks/standard-webhooks/libraries/go"

	"zuhra.academy/classroom/promises/history"
)

// WebhookReceiver is the handler of the cluster's webhook_url.
type WebhookReceiver struct {
	// Secret is the content of webhook.key.
	Secret    string
	mutex     sync.Mutex
	delivered []history.Webhook
}

func (r *WebhookReceiver) ServeHTTP(response http.ResponseWriter, request *http.Request) {
	var event history.Webhook
	body, readErr := io.ReadAll(request.Body)
	verifier, err := standardwebhooks.NewWebhook(r.Secret)
	if readErr != nil || err != nil || verifier.Verify(body, request.Header) != nil || json.Unmarshal(body, &event) != nil {
		response.WriteHeader(http.StatusBadRequest)
		return
	}
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.delivered = append(r.delivered, event)
}

func (r *WebhookReceiver) listDeliveries() []history.Webhook {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return slices.Clone(r.delivered)
}

// auditWebhooks reads the list of events, and waits for the delivery of its last entry.
func (w *Workload) auditWebhooks(ctx context.Context) error {
	if w.Webhooks == nil {
		return nil
	}
	var last history.Webhook
	webhooks := &history.Webhooks{}
	for {
		var page struct{ Events []history.Webhook }
		if err := w.callAPI(ctx, http.MethodGet, fmt.Sprint("/v1/events?after=", last.ID), nil, &page); err != nil {
			return err
		}
		if len(page.Events) == 0 {
			break
		}
		webhooks.Listed, last = append(webhooks.Listed, page.Events...), page.Events[len(page.Events)-1]
	}
	ctx, cancel := context.WithTimeout(ctx, convergenceTimeout)
	defer cancel()
	for !slices.Contains(webhooks.Delivered, last) && sleepFor(ctx, 100*time.Millisecond) {
		webhooks.Delivered = w.Webhooks.listDeliveries()
	}
	w.record.Webhooks = webhooks
	return nil
}
