package fanout

import (
	"testing"
	"time"
)

func TestPhasesAreFewUntilTheServerFillsAndThenEven(t *testing.T) {
	var (
		table phaseTable
		class classPhases
	)
	sizes := map[time.Duration]int{}
	expectedPhaseCounts := map[int]int{500: 6, 1000: 12, 3840: 24}
	for count := 1; count <= 3840; count++ {
		sizes[table.addSubscriber(&class)]++
		if expected := expectedPhaseCounts[count]; expected != 0 && len(sizes) != expected {
			t.Errorf("%d subscribers have %d phases, expected %d", count, len(sizes), expected)
		}
	}
	for phase, size := range sizes {
		if size < 128 || size > 224 {
			t.Errorf("phase %v has %d subscribers, expected about 160", phase, size)
		}
	}
	table.removeSubscriber(50 * time.Millisecond)
	if phase := table.addSubscriber(&class); phase%lossyTick != 10*time.Millisecond {
		t.Errorf("phase = %v, expected the offset of the removed subscriber", phase)
	}
}

func TestClassesThatJoinTogetherHaveOnePhaseForEachGroup(t *testing.T) {
	var (
		table   phaseTable
		classes [3]classPhases
	)
	for count := range (phaseGroupSize - 1) * len(classes) {
		index := count % len(classes)
		if phase, expected := table.addSubscriber(&classes[index]), time.Duration(index)*lossyTick; phase != expected {
			t.Fatalf("subscriber %d, of class %d, has the phase %v, expected %v", count, index, phase, expected)
		}
	}
}
