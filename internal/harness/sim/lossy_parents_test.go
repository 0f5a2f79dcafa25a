package sim_test

import "testing"

func TestViewersLeaveARelayWhoseParentsPassHeartbeatsButLoseAudio(t *testing.T) {
	t.Parallel()
	const seedCount = 8
	for _, name := range []string{"hubs-with-small-mtu.yaml", "relay-with-lossy-parents.yaml", "relays-with-lossy-input.yaml"} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			if err := findMiss(t, loadPlan(t, "testdata/"+name).Scenario, seedCount, "unconverged_audio"); err != nil {
				t.Error(err)
			}
		})
	}
}
