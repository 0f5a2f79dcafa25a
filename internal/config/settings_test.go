package config

import (
	"maps"
	"reflect"
	"slices"
	"strings"
	"testing"

	"zuhra.academy/classroom/internal/auth"
)

// changeValue gives value, which is zero, another value.
func changeValue(value reflect.Value) {
	switch {
	case value.Kind() == reflect.Struct:
		changeValue(value.Field(0))
	case value.Kind() == reflect.Slice:
		value.Set(reflect.Append(value, reflect.Zero(value.Type().Elem())))
	case value.Kind() == reflect.Bool:
		value.SetBool(true)
	case value.CanInt():
		value.SetInt(1)
	case value.CanUint():
		value.SetUint(1)
	default:
		value.SetString("changed")
	}
}

func TestEveryChangedFieldIsRefusedOrReportedByANodeThatUsesIt(t *testing.T) {
	everyRole := []Role{RoleGateway, RoleFloor, RoleCore, RoleRelay, RoleRecorder}
	refusingRoles := map[string][]Role{
		"data_directory": everyRole, "floor": everyRole, "translation_directory": {RoleGateway}, "recording_bucket": {RoleRecorder},
	}
	for field := range reflect.TypeFor[Cluster]().Fields() {
		name, _, _ := strings.Cut(field.Tag.Get("yaml"), ",")
		var running, changed Cluster
		changeValue(reflect.ValueOf(&changed).Elem().FieldByIndex(field.Index))
		// Status compares the secrets themselves.
		isVisible := name == "secrets_directory"
		for _, role := range everyRole {
			difference := changed.FindFixedDifference(&running, role)
			if isRefused := difference == name; isRefused != slices.Contains(refusingRoles[name], role) {
				t.Errorf("after a change of %s, a %s refuses %q, expected a refusal by %v", name, role, difference, refusingRoles[name])
			}
			isVisible = isVisible || difference != "" || !maps.Equal(changed.GetSettings(role), running.GetSettings(role))
		}
		if !isVisible {
			t.Errorf("no node refuses or reports a change of %s", name)
		}
	}
}

func TestGatewayReportsAReplacedCertificateOfANode(t *testing.T) {
	before, after := Cluster{Nodes: []Node{{ID: 1}}}, Cluster{Nodes: []Node{{ID: 1, Fingerprint: auth.Fingerprint{1}}}}
	if settings := after.GetSettings(RoleGateway); maps.Equal(settings, before.GetSettings(RoleGateway)) {
		t.Errorf("both files have the settings %v", settings)
	}
}

func TestStatusDistinguishesTwoSuccessorsOfOneTicketKey(t *testing.T) {
	var descriptions []string
	for range 2 {
		key, err := auth.GenerateNextTicketKey(make([]byte, auth.TicketKeySize), nil)
		if err != nil {
			t.Fatal(err)
		}
		whole, wholeErr := auth.NewTicketSealer(key)
		relay, relayErr := new(whole.EncodeKeys(false)).NewSealer()
		if wholeErr != nil || relayErr != nil {
			t.Fatal(wholeErr, relayErr)
		}
		description := (&Secrets{Tickets: whole}).GetTicketKeyIDs()
		if actual := (&Secrets{Tickets: relay}).GetTicketKeyIDs(); actual != description {
			t.Errorf("the relay key is %q, expected %q as for the whole key", actual, description)
		}
		descriptions = append(descriptions, description)
	}
	if descriptions[0] == descriptions[1] {
		t.Errorf("both keys are %q", descriptions[0])
	}
}
