package load

import (
	"bytes"
	"context"
	"fmt"
	"image"
	"image/png"
	"math/rand/v2"
	"time"

	"zuhra.academy/classroom/internal/api"
)

const (
	// slideLength gives a square of noise the 150 KB at which the teacher's page aims.
	slideLength = 387
	// uploadLead is the number of page turns by which an upload precedes its own. Clients prefetch two slides.
	uploadLead = 3
	// administrationTimeout outlasts the restart of a gateway.
	administrationTimeout, administrationRetryDelay = 30 * time.Second, 500 * time.Millisecond
)

// administerClass makes the HTTP requests of a class's teacher: it uploads the slides and ends the class.
func (c *gatewayClient) administerClass(ctx context.Context, classIndex int, start time.Time) error {
	plan, name := &c.plan.Classes[classIndex], c.getClassName(classIndex)
	random := rand.New(rand.NewPCG(plan.Seed, 0))
	for index, at := range plan.PageTurns {
		if err := c.requestAt(ctx, classIndex, start.Add(at-uploadLead*plan.SlideInterval), func(admin *api.Client) error {
			file, err := generateSlide(random)
			if err == nil {
				_, err = admin.SetSlide(ctx, name, uint16(index+1), file)
			}
			return err
		}); err != nil {
			return fmt.Errorf("upload slide %d of class %s: %w", index+1, name, err)
		}
	}
	if plan.End == 0 || plan.End+lingerTime >= c.plan.Scenario.Duration {
		return nil
	}
	return c.requestAt(ctx, classIndex, start.Add(plan.End+lingerTime), func(admin *api.Client) error { return admin.EndClass(ctx, name) })
}

// requestAt repeats request from the time at until it succeeds, for at most administrationTimeout.
func (c *gatewayClient) requestAt(ctx context.Context, classIndex int, at time.Time, request func(*api.Client) error) error {
	admin, _, err := c.getAdminClient(classIndex)
	if err != nil || !sleepUntil(ctx, at) {
		return err
	}
	for deadline := time.Now().Add(administrationTimeout); ; {
		if err := request(admin); err == nil || time.Now().After(deadline) || !sleepUntil(ctx, time.Now().Add(administrationRetryDelay)) {
			return err
		}
	}
}

func generateSlide(random *rand.Rand) ([]byte, error) {
	slide := image.NewGray(image.Rect(0, 0, slideLength, slideLength))
	for index := range slide.Pix {
		slide.Pix[index] = byte(random.Uint32())
	}
	var file bytes.Buffer
	err := png.Encode(&file, slide)
	return file.Bytes(), err
}
