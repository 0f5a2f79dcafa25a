package cluster

import (
	"errors"
	"os"
	"strings"
)

// ClearEnvironment removes the variables by which commands find an operator's cluster. A test that runs commands calls it first.
func ClearEnvironment() (err error) {
	for _, variable := range os.Environ() {
		if name, _, _ := strings.Cut(variable, "="); strings.HasPrefix(name, "CLASSROOM_") {
			err = errors.Join(err, os.Unsetenv(name))
		}
	}
	return err
}
