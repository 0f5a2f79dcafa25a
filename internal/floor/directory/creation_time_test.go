package directory

import (
	"testing"

	"zuhra.academy/classroom/internal/floor/replicated"
	"zuhra.academy/classroom/internal/link"
)

func TestGatewayWithAWrongClockDoesNotDateACreation(t *testing.T) {
	const now, hour = 1_800_000_000, 3600
	current := replicated.Conditions{UnixSeconds: now, RuleVersion: replicated.CurrentRules}
	for _, test := range []struct {
		conditions         replicated.Conditions
		proposed, expected uint32
	}{
		{current, now - hour, now},
		{current, now + hour, now},
		{current, now - 5, now - 5},
		{replicated.Conditions{UnixSeconds: now - hour, MaxUnixSeconds: now, RuleVersion: replicated.CurrentRules}, now, now},
		{replicated.Conditions{RuleVersion: replicated.CurrentRules}, now, now},
		{replicated.Conditions{UnixSeconds: now, RuleVersion: replicated.RulesOfFormat4}, now - hour, now - hour},
	} {
		command := Command{Operation: OperationCreate, Name: "a", Route: link.ClassRoute{StartUnixSeconds: test.proposed}}
		result, err := New().Apply(1, replicated.AppendConditions(replicated.Encode(&command), test.conditions))
		if err != nil {
			t.Fatal(err)
		}
		if actual := result.Records[0].Route.StartUnixSeconds; actual != test.expected {
			t.Errorf("%+v: StartUnixSeconds = %d", test, actual)
		}
	}
}
