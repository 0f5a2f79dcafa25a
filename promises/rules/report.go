package rules

import (
	"fmt"
	"io"

	"zuhra.academy/classroom/promises/history"
)

// waivers lists what the rules leave out of the promises. journal/bugs/k60-exemptions.md has the reasons.
var waivers = []string{
	"a speaker's frames in the 1.5 s after its release",
	"bystanders' hands and bans in the first 3.5 s of a fault, and their stage delay in the first 6.5 s",
	"the stage delay and handoffs of students on lossy links",
	"video, speakers, joins, hands, bans and the stage delay during audio-only and worse faults",
	"handoffs, writes and quiz refusals during any-path and worse faults",
	"everything but the first audio in a joiner's first 3 s, or 5 s on a lossy link",
}

// WriteReport checks record and writes the verdict on each promise. It returns an error if any failed or is inconclusive.
func WriteReport(output io.Writer, record *history.History) error {
	writeSummary(output, record)
	isRecorderLate := record.TimerLag.IsExcessive() || record.PacketLag.IsExcessive()
	var failedNames []string
	for _, result := range checkHistory(record) {
		sampleCount, failureCount := result.countSamples()
		failedGroups, verdict := result.listFailedGroups(), "held"
		switch {
		case sampleCount == 0:
			verdict = "no samples"
		case len(failedGroups) > 0 && result.isTimed && isRecorderLate:
			verdict, failedNames = "INCONCLUSIVE", append(failedNames, result.name)
		case len(failedGroups) > 0:
			verdict, failedNames = "FAILED", append(failedNames, result.name)
		}
		fmt.Fprintf(output, "%-12s %-20s %6d of %8d failed  %.1f%%: %s\n",
			verdict, result.name, failureCount, sampleCount, 100*result.share, result.promise)
		for _, name := range failedGroups {
			samples := result.groups[name]
			fmt.Fprintf(output, "    %s: %d of %d failed\n", name, samples.failureCount, samples.sampleCount)
			for _, example := range samples.examples {
				fmt.Fprintf(output, "        %s\n", example)
			}
		}
	}
	for _, description := range waivers {
		fmt.Fprintf(output, "%-12s %s\n", "unchecked", description)
	}
	if len(failedNames) > 0 {
		return fmt.Errorf("seed %d: rules failed or are inconclusive: %v", record.Seed, failedNames)
	}
	return nil
}

func writeSummary(output io.Writer, record *history.History) {
	for _, fault := range convertFaults(record) {
		fmt.Fprintf(output, "fault %s: repair at %.1fs, ready at %.1fs, %v\n",
			fault.label, fault.repair.Seconds(), fault.end.Seconds(), fault.targets)
	}
	var sessionCount, frameCount, requestCount int
	operationCounts, outcomeCounts := map[history.Operation]int{}, map[history.Outcome]int{}
	for _, class := range record.Classes {
		sessionCount, requestCount = sessionCount+len(class.Sessions), requestCount+len(class.Requests)
		for _, session := range class.Sessions {
			frameCount += len(session.Frames)
		}
		for _, request := range class.Requests {
			operationCounts[request.Operation]++
			outcomeCounts[request.Outcome]++
		}
	}
	fmt.Fprintf(output, "requests: %v %v\n", operationCounts, outcomeCounts)
	fmt.Fprintf(output, "seed %d: %d faults, %d sessions, %d requests, %d frames played; timers: %v; delayed packets: %v\n",
		record.Seed, len(record.Faults), sessionCount, requestCount, frameCount, record.TimerLag, record.PacketLag)
}
