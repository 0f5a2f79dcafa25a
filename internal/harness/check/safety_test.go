package check

import "testing"

func TestSafetyIsEnforcedWithoutARule(t *testing.T) {
	for _, m := range allMetrics {
		if isEnforced := new(Policy).isEnforced(&m, &Scope{Link: "bad"}); isEnforced != m.isSafetyMetric() {
			t.Errorf("%s is enforced: %t, expected %t", m.name, isEnforced, !isEnforced)
		}
	}
}
