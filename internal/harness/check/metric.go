package check

import (
	"slices"
	"time"
)

// Deadlines that classify a single frame or request. They apply while recording, so a Policy cannot
// change them.
const (
	liveDeadline        = time.Second
	stageDeadline       = 300 * time.Millisecond
	narrowStageDeadline = 500 * time.Millisecond
	// skipDeadline is the latest due time of speech that a handoff must not skip.
	skipDeadline   = 900 * time.Millisecond
	answerDeadline = 500 * time.Millisecond
	maxFreeze      = 500 * time.Millisecond
	maxGap         = 40 * time.Millisecond
	heardDeadline  = time.Second
	settleDeadline = 5 * time.Second
	minRate        = 0.8
	maxRate        = 1.25
	// deliveryTimeout is the age at which an undelivered event or an unanswered request is lost.
	deliveryTimeout = 2 * time.Second
)

// metricID indexes metrics and Group.Measures.
type metricID int

const (
	metricTeacherAudio metricID = iota
	metricStageTeacherAudio
	metricViewers
	metricSilence
	metricPlainSilence
	metricSpeakerAudio
	metricNarrowSpeakerAudio
	metricCorruptFrames
	metricTeacherFreeze
	metricTeacherFrames
	metricStudentFreeze
	metricStudentFrames
	metricBrokenReferences
	metricLayer
	metricLayerRecovery
	metricFullAudio
	metricDelay
	metricCreep
	metricGrowth
	metricCleanStageDelay
	metricStageAudio
	metricPlainStageAudio
	metricStageDelay
	metricNarrowStageAudio
	metricNarrowStageDelay
	metricDoubledFrames
	metricOwnVoice
	metricDeclaredRate
	metricObservedRate
	metricSkippedRun
	metricCleanSkippedSpeech
	metricCleanGaps
	metricCleanHeard
	metricCleanSettleUp
	metricCleanSettleDown
	metricSkips
	metricNarrowSkips
	metricGaps
	metricNarrowGaps
	metricHeard
	metricSettle
	metricVoiceDrift
	metricPictureDrift
	metricHandAnswer
	metricHandErrors
	metricHandQueue
	metricEventOrder
	metricStageOccupancy
	metricNonSpeakers
	metricUninformedStreams
	metricSnapshots
	metricForbiddenRequests
	metricLostEvents
	metricOverdueEvents
	metricDoubledEvents
	metricEventContent
	metricStamps
	metricLateEvents
	metricNeedlessEpochs
	metricEventAnswer
	metricWritesResumed
	metricHandsResumed
	metricPromotionAnswer
	metricPromotionsNotRefused
	metricQuorumlessHandAnswer
	metricAcknowledgedWithoutQuorum
	metricVideoBack
	metricRefusedAudio
	metricHearingAgain
	metricSpeakersDropped
	metricHeardAgain
	metricVideoResumed
	metricAnswersResumed
	metricJoin
	metricJoinRequest
	metricClassStart
	metricOverhead
	metricHeavyLossOverhead
	metricPathAudio
	metricPathViewers
	metricPathOutages
	metricPathSilence
	metricHandshakes
	metricDials
	metricServedOrTold
	metricWaitingViewers
	metricUnconvergedAudio
	metricUnconvergedVoices
	metricUnconvergedVideo
	metricUnconvergedDelay
	metricUnconvergedEvents
	metricUnconvergedBoard
	metricUnconvergedRequests
	metricUnconvergedStage
	metricQuizAnswer
	metricQuizAnswerFailover
	metricQuizAnswerErrors
	metricQuizHistogram
	metricQuizLeaks
	metricRecordingAudio
	metricRecordingEvents
	metricRecordingContent
	metricRecordingGaps
	metricRecordingDelay
	metricRecordingVideo
	metricRecordingSpeech
	metricBottleneckAudio
	metricGrayDepartures
	metricGrayFreeze
	metricGrayFailovers
	metricCount
)

// reduction says how a Measure becomes a value.
type reduction uint8

const (
	// reduceCount is the number of failed samples.
	reduceCount reduction = iota
	// reducePassedPercent is the only reduction whose limit is a minimum.
	reducePassedPercent
	reduceFailedPercent
	reduceQuantile
	// reduceRatio is (Total + Failed) / Total.
	reduceRatio
	// reduceMean is Failed / Total, where Failed counts events and Total viewers.
	reduceMean
)

// sampling names the independent samples of a metric.
type sampling uint8

const (
	// perSample metrics count taps, joins, handoffs or viewers, each of which is independent.
	perSample sampling = iota
	// perViewer and perPair metrics count frames or time. They are recorded through a tally.
	perViewer
	perPair
)

// grouping says which links share a row.
type grouping uint8

const (
	// byListener has a row for each link class of the client.
	byListener grouping = iota
	// byPair has one for each link class of the client and of the speaker, and byWorseLink one for the worse of both.
	// In a fault's window both have a single row.
	byPair
	byWorseLink
	// byStageListener is byListener with a single row in a window.
	byStageListener
)

// kindSet is a set of linkKind. The empty set stands for all.
type kindSet uint8

const (
	cleanLinks  kindSet = 1 << kindClean
	lossyLinks  kindSet = 1 << kindLossy
	narrowLinks kindSet = 1 << kindNarrow
	wideLinks           = cleanLinks | lossyLinks
	otherLinks          = lossyLinks | narrowLinks
)

func (s kindSet) containsKind(kind linkKind) bool { return s == 0 || s&(1<<kind) != 0 }

// linkClasses orders the elements of a linkLimits.
var linkClasses = [...]string{"clean", "fair", "poor", "bad"}

type linkLimits [len(linkClasses)]float64

func getLimitIndex(linkClass string) int { return max(slices.Index(linkClasses[:], linkClass), 0) }

func repeatLimit(limit float64) linkLimits { return linkLimits{limit, limit, limit, limit} }

type metric struct {
	target, name string
	reduction    reduction
	quantile     float64
	// limit and goal are indexed by the worse of the client's and the speaker's link class. A goal of 0 is none.
	limit, goal linkLimits
	// cleanListenerLimit, if set, replaces limit at a clean client, and cleanSpeakerLimit for a clean speaker.
	cleanListenerLimit, cleanSpeakerLimit float64
	sampling                              sampling
	grouping                              grouping
	// kinds are those of the links, or pairs of links, that give samples. dependsOnSpeaker is for byListener.
	kinds            kindSet
	dependsOnSpeaker bool
	// isSafety metrics fail even when the load generator is late. It is implied for T9 and T10.
	isSafety bool
	// classWide metrics have no link class.
	classWide bool
	// poolsLinks metrics are enforced over the enforced link classes together, and reported for each.
	poolsLinks bool
	// poolsLossyRuns metrics apply their limit to link classes for which it is no Must. Those rows vary with the
	// links that a run draws, so a suite judges only their pool.
	poolsLossyRuns bool
	// reportOnly metrics have no Must. Their limit is a reference and is never enforced.
	reportOnly bool
	// A fault metric covers only the windows of its target, and of cohort unless that is empty. Cohorts are
	// small, so it needs samples in one link class only.
	isFaultMetric bool
	cohort        string
	// mayLackSamples metrics concern what only some scenarios do.
	mayLackSamples bool
	// source is the measure that an element of allMetrics reads.
	source metricID
}

// makeShare returns a metric of the percentage of samples that pass.
func makeShare(target, name string, limit linkLimits, options metric) metric {
	options.target, options.name, options.reduction, options.limit = target, name, reducePassedPercent, limit
	return options
}

// makeQuantile returns a metric of durations, whose limit is limitMs in every link class.
func makeQuantile(target, name string, quantile, limitMs float64, options metric) metric {
	options.target, options.name, options.reduction = target, name, reduceQuantile
	options.quantile, options.limit = quantile, repeatLimit(limitMs)
	return options
}

var (
	freezeLimits = linkLimits{1, 2, 5, 10}
	freezeGoals  = linkLimits{0.1, 0.3, 1, 3}
	startLimits  = linkLimits{2000, 3000, 3000, 3000}
	joinLimits   = linkLimits{1000, 3000, 3000, 3000}
)

// metrics is the list of checks. docs/targets.md defines their targets.
var metrics = [metricCount]metric{
	metricTeacherAudio: makeShare("T1", "teacher_audio_on_time", repeatLimit(99.9),
		metric{goal: repeatLimit(99.99), sampling: perViewer}),
	metricStageTeacherAudio: makeShare("T1", "stage_teacher_audio_on_time", repeatLimit(99.9),
		metric{goal: repeatLimit(99.99), sampling: perViewer, grouping: byStageListener, mayLackSamples: true}),
	metricViewers: makeShare("T1", "viewers_on_time", repeatLimit(99.5), metric{poolsLinks: true}),
	metricSilence: makeShare("T1", "viewers_without_silence", repeatLimit(99.9), metric{poolsLinks: true, reportOnly: true}),
	metricPlainSilence: makeShare("T1", "plain_viewers_without_silence", repeatLimit(99.9),
		metric{poolsLinks: true, reportOnly: true}),
	metricSpeakerAudio: makeShare("T1", "speaker_audio_on_time", repeatLimit(99.9),
		metric{sampling: perViewer, grouping: byPair, kinds: wideLinks}),
	metricNarrowSpeakerAudio: makeShare("T1", "narrow_speaker_audio_on_time", repeatLimit(99.5),
		metric{sampling: perViewer, grouping: byPair, kinds: narrowLinks}),
	metricCorruptFrames: {target: "T1", name: "corrupt_frames", isSafety: true},

	metricTeacherFreeze: {
		target: "T2", name: "teacher_video_frozen", reduction: reduceFailedPercent, limit: freezeLimits, goal: freezeGoals,
		sampling: perViewer,
	},
	metricTeacherFrames: makeShare("T2", "teacher_video_on_time", repeatLimit(90), metric{sampling: perViewer}),
	metricStudentFreeze: {
		target: "T2", name: "student_video_frozen", reduction: reduceFailedPercent, limit: freezeLimits, goal: freezeGoals,
		sampling: perViewer, grouping: byPair,
	},
	metricStudentFrames:    makeShare("T2", "student_video_on_time", repeatLimit(90), metric{sampling: perViewer, grouping: byPair}),
	metricBrokenReferences: {target: "T2", name: "broken_references", isSafety: true},

	metricLayer:         makeShare("T3", "best_layer_served", repeatLimit(90), metric{sampling: perViewer}),
	metricLayerRecovery: makeQuantile("T3", "layer_recovery_max", 1, 5000, metric{goal: repeatLimit(5000), reportOnly: true}),
	metricFullAudio:     makeShare("T3", "speech_in_full_layer", repeatLimit(90), metric{sampling: perViewer, reportOnly: true}),

	metricDelay:  makeQuantile("T4", "audience_delay_p99", 0.99, 1000, metric{goal: linkLimits{500}, sampling: perViewer}),
	metricCreep:  makeQuantile("T4", "delay_creep_p90", 0.9, 50, metric{}),
	metricGrowth: makeQuantile("T4", "delay_growth_p90", 0.9, 50, metric{reportOnly: true}),

	metricCleanStageDelay: makeQuantile("T5", "clean_stage_delay_p50", 0.5, 160,
		metric{goal: linkLimits{130}, sampling: perPair, grouping: byPair, kinds: cleanLinks}),
	metricStageAudio: makeShare("T5", "stage_audio_on_time", repeatLimit(99.5),
		metric{cleanListenerLimit: 99.9, sampling: perPair, grouping: byPair, kinds: wideLinks}),
	metricPlainStageAudio: makeShare("T5", "plain_stage_audio_on_time", repeatLimit(65),
		metric{cleanListenerLimit: 85, cleanSpeakerLimit: 85, sampling: perPair, grouping: byPair, kinds: lossyLinks}),
	metricStageDelay: makeQuantile("T5", "stage_delay_p50", 0.5, 300,
		metric{sampling: perPair, grouping: byPair, kinds: lossyLinks, reportOnly: true}),
	metricNarrowStageAudio: makeShare("T5", "narrow_stage_audio_on_time", linkLimits{99, 99, 98, 95},
		metric{sampling: perPair, grouping: byWorseLink, kinds: narrowLinks}),
	metricNarrowStageDelay: makeQuantile("T5", "narrow_stage_delay_p50", 0.5, 300,
		metric{sampling: perPair, grouping: byWorseLink, kinds: narrowLinks}),

	metricDoubledFrames:      {target: "T6", name: "doubled_frames", isSafety: true},
	metricOwnVoice:           {target: "T6", name: "own_voice_frames", isSafety: true},
	metricDeclaredRate:       {target: "T6", name: "declared_rate_violations", isSafety: true},
	metricObservedRate:       {target: "T6", name: "observed_rate_violations", isSafety: true},
	metricSkippedRun:         makeQuantile("T6", "skipped_teacher_speech_max", 1, 200, metric{}),
	metricCleanSkippedSpeech: {target: "T6", name: "clean_skipped_speech_frames", kinds: cleanLinks},
	metricCleanGaps:          {target: "T6", name: "clean_audio_gaps", kinds: cleanLinks},
	metricCleanHeard:         makeQuantile("T6", "clean_heard_by_teacher_max", 1, 1000, metric{goal: linkLimits{300}, kinds: cleanLinks}),
	metricCleanSettleUp:      makeQuantile("T6", "clean_settled_up_max", 1, 5000, metric{goal: linkLimits{3000}, kinds: cleanLinks}),
	metricCleanSettleDown:    makeQuantile("T6", "clean_settled_down_max", 1, 5000, metric{goal: linkLimits{4500}, kinds: cleanLinks}),
	metricSkips:              makeShare("T6", "handoffs_without_skip", repeatLimit(99), metric{kinds: lossyLinks, dependsOnSpeaker: true}),
	metricNarrowSkips: makeShare("T6", "narrow_handoffs_without_skip", repeatLimit(95),
		metric{goal: repeatLimit(99), kinds: narrowLinks, dependsOnSpeaker: true}),
	metricGaps: makeShare("T6", "handoffs_without_gap", linkLimits{99, 99, 98, 95}, metric{goal: repeatLimit(99), kinds: lossyLinks}),
	metricNarrowGaps: makeShare("T6", "narrow_handoffs_without_gap", linkLimits{98, 98, 94, 85},
		metric{goal: repeatLimit(99), kinds: narrowLinks}),
	metricHeard:  makeQuantile("T6", "heard_by_teacher_p99", 0.99, 1000, metric{goal: repeatLimit(300), kinds: otherLinks}),
	metricSettle: makeQuantile("T6", "settled_p99", 0.99, 5000, metric{goal: repeatLimit(4500), kinds: otherLinks}),

	metricVoiceDrift:   makeQuantile("T7", "voice_drift_p99", 0.99, 125, metric{goal: repeatLimit(45), sampling: perViewer}),
	metricPictureDrift: makeQuantile("T7", "picture_drift_p99", 0.99, 125, metric{goal: repeatLimit(45), sampling: perViewer}),

	metricHandAnswer: makeQuantile("T8", "hand_answer_p99", 0.99, 500, metric{}),
	metricHandErrors: {target: "T8", name: "hand_answer_errors", isSafety: true},
	metricHandQueue:  {target: "T8", name: "hand_queue_errors", isSafety: true, classWide: true},

	metricEventOrder:        {target: "T9", name: "event_order_violations"},
	metricStageOccupancy:    {target: "T9", name: "stage_violations", classWide: true},
	metricNonSpeakers:       {target: "T9", name: "non_speaker_streams", classWide: true},
	metricUninformedStreams: {target: "T9", name: "streams_played_without_release", classWide: true, reportOnly: true},
	metricSnapshots:         {target: "T9", name: "inconsistent_snapshots", classWide: true},
	metricForbiddenRequests: {target: "T9", name: "forbidden_requests_accepted", mayLackSamples: true},

	metricLostEvents:     {target: "T10", name: "lost_events"},
	metricOverdueEvents:  {target: "T10", name: "overdue_events", mayLackSamples: true},
	metricDoubledEvents:  {target: "T10", name: "doubled_events"},
	metricEventContent:   {target: "T10", name: "event_request_mismatches", classWide: true},
	metricStamps:         {target: "T10", name: "stamp_violations", classWide: true},
	metricLateEvents:     {target: "T10", name: "events_after_their_frame", classWide: true},
	metricNeedlessEpochs: {target: "T10", name: "needless_epoch_changes", mayLackSamples: true, poolsLinks: true},
	metricEventAnswer:    makeQuantile("T10", "event_answer_p99", 0.99, 500, metric{reportOnly: true}),

	metricWritesResumed: makeQuantile("T11", "writes_resumed_max", 1, 3000, metric{goal: repeatLimit(500), isFaultMetric: true}),
	metricHandsResumed:  makeQuantile("T11", "hands_resumed_max", 1, 3000, metric{goal: repeatLimit(500), mayLackSamples: true}),

	metricPromotionAnswer:      makeQuantile("T12", "promotion_answer_max", 1, 500, metric{isFaultMetric: true}),
	metricPromotionsNotRefused: {target: "T12", name: "promotions_not_refused", isFaultMetric: true},
	metricQuorumlessHandAnswer: makeQuantile("T12", "quorumless_hand_answer_p99", 0.99, 500,
		metric{isFaultMetric: true, mayLackSamples: true}),
	metricAcknowledgedWithoutQuorum: {target: "T12", name: "acknowledged_without_quorum", isSafety: true, isFaultMetric: true},

	metricVideoBack: makeQuantile("T13", "video_back_p99", 0.99, 1000,
		metric{goal: repeatLimit(1000), isFaultMetric: true, reportOnly: true}),

	metricRefusedAudio: {target: "T14", name: "viewers_refused_audio", isFaultMetric: true},
	metricHearingAgain: makeQuantile("T14", "hearing_again_p99", 0.99, 2000,
		metric{goal: linkLimits{2000}, isFaultMetric: true, reportOnly: true}),

	metricSpeakersDropped: {target: "T15", name: "speakers_dropped", isFaultMetric: true, mayLackSamples: true},
	metricHeardAgain:      makeQuantile("T15", "speaker_heard_again_max", 1, 1000, metric{grouping: byPair, isFaultMetric: true}),
	metricVideoResumed:    makeQuantile("T15", "video_resumed_max", 1, 3000, metric{isFaultMetric: true, mayLackSamples: true}),
	metricAnswersResumed:  makeQuantile("T15", "acknowledgements_resumed_max", 1, 3000, metric{isFaultMetric: true, mayLackSamples: true}),

	metricJoin: {
		target: "T16", name: "join_p99", reduction: reduceQuantile, quantile: 0.99, limit: joinLimits, goal: linkLimits{500},
	},
	metricClassStart: {
		target: "T16", name: "class_start_p99", reduction: reduceQuantile, quantile: 0.99, limit: startLimits, mayLackSamples: true,
	},
	metricJoinRequest: {
		target: "T16", name: "join_request_p99", reduction: reduceQuantile, quantile: 0.99, limit: joinLimits, reportOnly: true,
	},

	metricOverhead: {
		target: "T18", name: "bytes_per_media_byte", reduction: reduceRatio,
		limit: linkLimits{1.25, 3, 3, 3}, goal: linkLimits{1.1, 2, 2, 2}, poolsLossyRuns: true,
	},
	metricHeavyLossOverhead: {
		target: "T18", name: "heavy_loss_bytes_per_media_byte", reduction: reduceRatio,
		limit: repeatLimit(3), goal: repeatLimit(2), mayLackSamples: true,
	},

	metricPathAudio:   makeShare("T19", "path_audio_on_time", repeatLimit(99.9), metric{sampling: perViewer}),
	metricPathViewers: makeShare("T19", "path_viewers_on_time", repeatLimit(99.5), metric{poolsLinks: true}),
	metricPathOutages: {target: "T19", name: "path_recovery_violations"},
	metricPathSilence: makeQuantile("T19", "path_silence_max", 1, 1000, metric{reportOnly: true}),

	metricHandshakes: {
		target: surgeTarget, name: "handshakes_per_viewer", reduction: reduceMean, limit: repeatLimit(3),
		isFaultMetric: true, poolsLinks: true,
	},
	metricDials: {
		target: surgeTarget, name: "dials_per_viewer", reduction: reduceMean, limit: repeatLimit(3), isFaultMetric: true, reportOnly: true,
	},

	metricServedOrTold: makeQuantile(overloadTarget, "served_or_told_p99", 0.99, float64(servedOrToldDeadline.Milliseconds()),
		metric{isFaultMetric: true}),
	metricWaitingViewers: {
		target: overloadTarget, name: "viewers_told_to_wait", reduction: reduceFailedPercent, isFaultMetric: true, reportOnly: true,
	},

	metricUnconvergedAudio:    {target: convergenceTarget, name: "unconverged_audio", mayLackSamples: true},
	metricUnconvergedVoices:   {target: convergenceTarget, name: "unconverged_voices", mayLackSamples: true},
	metricUnconvergedDelay:    {target: convergenceTarget, name: "unconverged_delay", mayLackSamples: true},
	metricUnconvergedEvents:   {target: convergenceTarget, name: "unconverged_events", mayLackSamples: true},
	metricUnconvergedBoard:    {target: convergenceTarget, name: "unconverged_board", mayLackSamples: true},
	metricUnconvergedRequests: {target: convergenceTarget, name: "unconverged_requests", mayLackSamples: true},
	metricUnconvergedStage:    {target: convergenceTarget, name: "unconverged_stage", mayLackSamples: true},
	// T2 lets a lossy link freeze for a share of the time, and so for that share of the scenarios' ends.
	metricUnconvergedVideo: makeShare(convergenceTarget, "converged_video", linkLimits{100, 98, 95, 90},
		metric{grouping: byWorseLink, mayLackSamples: true}),

	metricQuizAnswer:         makeQuantile(quizTarget, "quiz_answer_p99", 0.99, 500, metric{}),
	metricQuizAnswerFailover: makeQuantile(quizTarget, "quiz_answer_failover_p99", 0.99, 3000, metric{mayLackSamples: true}),
	metricQuizAnswerErrors:   {target: quizTarget, name: "quiz_answer_errors", isSafety: true, classWide: true},
	metricQuizHistogram:      {target: quizTarget, name: "quiz_histogram_errors", isSafety: true, classWide: true},
	metricQuizLeaks:          {target: quizTarget, name: "quiz_leaks", isSafety: true, classWide: true},

	metricRecordingAudio:   {target: "T26", name: "recording_missing_audio", classWide: true},
	metricRecordingEvents:  {target: "T26", name: "recording_missing_events", classWide: true},
	metricRecordingContent: {target: "T26", name: "recording_wrong_content", isSafety: true, classWide: true},
	metricRecordingGaps:    {target: "T26", name: "recording_unmarked_gaps", isSafety: true, classWide: true},
	// A gateway's cache of the manifest adds half a second to T26's 10 s.
	metricRecordingDelay:  makeQuantile("T26", "recording_delay_max", 1, 9500, metric{classWide: true}),
	metricRecordingVideo:  makeShare("T26", "recording_video", repeatLimit(99), metric{classWide: true, reportOnly: true}),
	metricRecordingSpeech: makeShare("T26", "recording_speaker_audio", repeatLimit(95), metric{classWide: true, reportOnly: true}),

	metricBottleneckAudio: makeShare(BottleneckTarget, "bottleneck_audio_on_time", repeatLimit(99.9),
		metric{sampling: perViewer, poolsLinks: true}),

	metricGrayDepartures: makeShare(grayTarget, "viewers_off_lossy_relay", repeatLimit(90),
		metric{isFaultMetric: true, cohort: string(LossyRelay), poolsLinks: true, mayLackSamples: true}),
	metricGrayFreeze: makeQuantile(grayTarget, "narrow_link_freeze_max", 1, 2000,
		metric{isFaultMetric: true, cohort: string(NarrowLink), mayLackSamples: true}),
	metricGrayFailovers: {
		target: grayTarget, name: "repeated_teacher_failovers", isFaultMetric: true, cohort: string(NodeStalls), mayLackSamples: true,
	},
}

func (m *metric) isSafetyMetric() bool {
	return !m.reportOnly && (m.isSafety || m.target == "T9" || m.target == "T10")
}

// getLimit takes two indexes in linkClasses.
func (m *metric) getLimit(listener, speaker int) float64 {
	switch {
	case listener == 0 && m.cleanListenerLimit != 0:
		return m.cleanListenerLimit
	case speaker == 0 && m.cleanSpeakerLimit != 0:
		return m.cleanSpeakerLimit
	}
	return m.limit[max(listener, speaker)]
}

// getAllowedShare returns the share of the samples, from 0 to 1, that may fail under limit.
func (m *metric) getAllowedShare(limit float64) float64 {
	switch m.reduction {
	case reducePassedPercent:
		return 1 - limit/100
	case reduceFailedPercent:
		return limit / 100
	case reduceQuantile:
		return 1 - m.quantile
	default:
		return 0
	}
}

func (m *metric) computeValue(measure *Measure) float64 {
	evaluated, failed := float64(measure.Total-measure.Excused), float64(measure.Failed)
	switch m.reduction {
	case reducePassedPercent:
		return 100 * (evaluated - failed) / evaluated
	case reduceFailedPercent:
		return 100 * failed / evaluated
	case reduceQuantile:
		return measure.Durations.getQuantile(m.quantile)
	case reduceRatio:
		return (evaluated + failed) / evaluated
	case reduceMean:
		return failed / evaluated
	default:
		return failed
	}
}

func (m *metric) meetsLimit(value, limit float64) bool {
	if m.reduction == reducePassedPercent {
		return value >= limit
	}
	return value <= limit && (m.reduction != reduceQuantile || value <= MaxMilliseconds)
}
