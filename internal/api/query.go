package api

import (
	"fmt"
	"net/http"
	"net/url"
	"slices"
)

// ValidateQuery returns a 400 error if rawQuery is malformed or has a parameter outside knownNames.
// URL.Query would drop a malformed pair, and a write without its "id" reaches the newest class.
func ValidateQuery(rawQuery string, knownNames []string) error {
	query, err := url.ParseQuery(rawQuery)
	for name, values := range query {
		switch {
		case !slices.Contains(knownNames, name):
			err = fmt.Errorf("parameter %.40q is unknown; this operation takes %q", name, knownNames)
		case len(values) > 1:
			err = fmt.Errorf("parameter %q occurs %d times, expected once", name, len(values))
		}
	}
	if err != nil {
		return &Error{Status: http.StatusBadRequest, Code: CodeInvalidRequest, Message: "invalid query: " + err.Error()}
	}
	return nil
}
