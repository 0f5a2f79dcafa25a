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

// Run fails if a class needs a repetition, and if no class has the student, so that a mistyped ID does not pass for an erasure.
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
			for _, pending := range page.Pending {
				if pending.ID == 0 {
					fmt.Printf("Pending in all classes: %s.\n", pending.Reason)
				} else {
					fmt.Printf("Pending in class %q with ID %d: %s.\n", pending.Name, pending.ID, pending.Reason)
				}
			}
			total.Erased, total.Pending = append(total.Erased, page.Erased...), append(total.Pending, page.Pending...)
			total.NextBefore, total.Removal = page.NextBefore, page.Removal
			if page.NextBefore == 0 {
				return nil
			}
		}
	})
	if len(total.Erased) > 0 {
		fmt.Println("Bans, audit records and captions stay, and the cluster keeps hashes of the ID.")
	}
	switch err = printRemoval(total.Removal, err); {
	case err != nil:
		return err
	case len(total.Pending) > 0:
		return fmt.Errorf("the erasure of student %q is pending in %d of the classes; repeat the command later", c.User, len(total.Pending))
	case len(total.Erased) == 0:
		return fmt.Errorf("no class has data of student %q; check the ID, unless an earlier command has erased it", c.User)
	default:
		return nil
	}
}

// printRemoval names the copies that a deletion or an erasure has not reached, unless it has failed with err.
func printRemoval(removal api.Removal, err error) error {
	if err != nil {
		return err
	}
	for _, unconfirmed := range removal.Unconfirmed {
		fmt.Printf("Pending: %s. `classroom status` names the node while it cannot remove the data.\n", unconfirmed)
	}
	fmt.Println("This cannot reach backups, exported files, or a download whose browser stays offline.")
	fmt.Println("The cluster repeats it after a restore of floor control, unless the disks of all floor nodes and gateways are lost.")
	return nil
}
