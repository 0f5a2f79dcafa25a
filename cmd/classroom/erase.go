package main

import (
	"context"
	"fmt"
	"time"

	"zuhra.academy/classroom/internal/api"
	"zuhra.academy/classroom/internal/class"
)

// erasureTimeout exceeds the gateway's timeout of one request.
const erasureTimeout = 3 * time.Minute

type eraseStudentCommand struct {
	User   class.UserID `arg:"" help:"The student's ID."`
	Course string       `help:"Search only the classes of this course."`
}

// Run fails if no class has the student, so that a mistyped ID does not pass for an erasure.
func (c *eraseStudentCommand) Run(ctx context.Context, parent *studentCommand) error {
	var total api.ErasurePage
	err := parent.callGateway(func(apiClient *api.Client) error {
		apiClient.HTTPClient.Timeout = erasureTimeout
		for {
			page, err := apiClient.EraseStudent(ctx, c.User, c.Course, total.NextBefore)
			if err != nil {
				return err
			}
			for _, erased := range page.Erased {
				fmt.Printf("Erased from class %q with ID %d.\n", erased.Name, erased.ID)
			}
			total.Erased, total.Pending = append(total.Erased, page.Erased...), append(total.Pending, page.Pending...)
			total.NextBefore = page.NextBefore
			if page.NextBefore == 0 {
				return nil
			}
		}
	})
	switch {
	case err != nil:
		return err
	case len(total.Pending) > 0:
		return fmt.Errorf("student %q is in classes that are running or have just ended; repeat the command later: %+v",
			c.User, total.Pending)
	case len(total.Erased) == 0:
		return fmt.Errorf("no class has data of student %q", c.User)
	default:
		return nil
	}
}
