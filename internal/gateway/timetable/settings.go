package timetable

import (
	"fmt"
	"net/http"
	"reflect"
	"strings"

	"zuhra.academy/classroom/internal/api"
	"zuhra.academy/classroom/internal/gateway/httpapi"
)

// checkSameSettings returns a 409 error that names each field in which requested differs from the running class.
// It iterates over the fields of api.Schedule, so that a new setting cannot be omitted.
func checkSameSettings(running api.Class, requested api.Schedule) error {
	var differences []string
	runningFields, requestedFields := reflect.ValueOf(running.Schedule), reflect.ValueOf(requested)
	for index := range runningFields.NumField() {
		actual, expected := runningFields.Field(index), requestedFields.Field(index)
		if !reflect.Indirect(actual).Equal(reflect.Indirect(expected)) {
			name, _, _ := strings.Cut(runningFields.Type().Field(index).Tag.Get("json"), ",")
			differences = append(differences, fmt.Sprintf("%q is %s, not %s", name, formatSetting(actual), formatSetting(expected)))
		}
	}
	if len(differences) == 0 {
		return nil
	}
	return httpapi.NewError(http.StatusConflict, api.CodeRefused,
		"class %q is running with other settings: %s; end it, or use another name",
		running.Name, strings.Join(differences, "; "))
}

func formatSetting(value reflect.Value) string {
	if value.IsZero() {
		return "unset"
	}
	return fmt.Sprintf("%q", fmt.Sprint(reflect.Indirect(value)))
}
