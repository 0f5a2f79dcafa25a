package floor

import (
	"testing"

	"zuhra.academy/classroom/internal/link"
)

func TestGatewayWithAWrongClockDoesNotDateACreation(t *testing.T) {
	const now, hour = 1_800_000_000, 3600
	current := Conditions{UnixSeconds: now, RuleVersion: CurrentRules}
	for _, test := range []struct {
		conditions         Conditions
		proposed, expected uint32
	}{
		{current, now - hour, now},
		{current, now + hour, now},
		{current, now - 5, now - 5},
		{Conditions{UnixSeconds: now - hour, MaxUnixSeconds: now, RuleVersion: CurrentRules}, now, now},
		{Conditions{RuleVersion: CurrentRules}, now, now},
		{Conditions{UnixSeconds: now, RuleVersion: RulesOfFormat4}, now - hour, now - hour},
	} {
		var output directoryOutput
		command := DirectoryCommand{Operation: DirectoryCreate, Name: "a", Route: link.ClassRoute{StartUnixSeconds: test.proposed}}
		if err := NewDirectory().Apply(1, link.Address{}, AppendConditions(EncodeBody(&command), test.conditions), &output); err != nil {
			t.Fatal(err)
		}
		if actual := output.result.Records[0].Route.StartUnixSeconds; actual != test.expected {
			t.Errorf("%+v: StartUnixSeconds = %d", test, actual)
		}
	}
}
