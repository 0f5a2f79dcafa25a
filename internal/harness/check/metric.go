package check

import (
	"slices"
	"time"
)

// Deadlines that classify a single frame or request. They apply while recording, so a Policy cannot
// change them.
const (
	liveDeadline   = time.Second
	stageDeadline  = 300 * time.Millisecond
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
	metricViewers
	metricSpeakerAudio
	metricCorruptFrames
	metricTeacherFreeze
	metricTeacherFrames
	metricStudentFreeze
	metricStudentFrames
	metricBrokenReferences
	metricLayer
	metricLayerRecovery
	metricDelay
	metricCreep
	metricGrowth
	metricStageAudio
	metricStageAudioLowCapacity
	metricStageDelay
	metricDoubledFrames
	metricOwnVoice
	metricSkippedSpeech
	metricGaps
	metricDeclaredRate
	metricObservedRate
	metricHeard
	metricSettleUp
	metricSettleDown
	metricVoiceDrift
	metricPictureDrift
	metricHandAnswer
	metricHandErrors
	metricHandQueue
	metricEventOrder
	metricStageOccupancy
	metricNonSpeakers
	metricSnapshots
	metricForbiddenRequests
	metricLostEvents
	metricDoubledEvents
	metricEventContent
	metricStamps
	metricLateEvents
	metricEventAnswer
	metricWritesResumed
	metricPromotionAnswer
	metricPromotionsNotRefused
	metricAcknowledgedWithoutQuorum
	metricVideoBack
	metricRefusedAudio
	metricHearingAgain
	metricSpeakersDropped
	metricHeardAgain
	metricJoin
	metricJoinRequest
	metricOverhead
	metricPathAudio
	metricPathViewers
	metricPathOutages
	metricPathSilence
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
)

// linkClasses orders the elements of a linkLimits.
var linkClasses = [...]string{"clean", "fair", "poor", "bad"}

type linkLimits [len(linkClasses)]float64

func getLimitIndex(linkClass string) int { return max(slices.Index(linkClasses[:], linkClass), 0) }

func repeatLimit(limit float64) linkLimits { return linkLimits{limit, limit, limit, limit} }

type metric struct {
	target, name string
	reduction    reduction
	quantile     float64
	// A goal of 0 means that the target states none.
	limit, goal linkLimits
	// classWide metrics have no link class.
	classWide bool
	// poolsLinks metrics are enforced over the enforced link classes together, and reported for each.
	poolsLinks bool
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

// metrics is the list of checks. docs/checks.md defines each.
var metrics = [metricCount]metric{
	metricTeacherAudio:  {target: "T1", name: "teacher_audio_on_time", reduction: reducePassedPercent, limit: repeatLimit(99.9), goal: repeatLimit(99.99)},
	metricViewers:       {target: "T1", name: "viewers_on_time", reduction: reducePassedPercent, limit: repeatLimit(99.5), poolsLinks: true},
	metricSpeakerAudio:  {target: "T1", name: "speaker_audio_on_time", reduction: reducePassedPercent, limit: repeatLimit(99)},
	metricCorruptFrames: {target: "T1", name: "corrupt_frames"},

	metricTeacherFreeze:    {target: "T2", name: "teacher_video_frozen", reduction: reduceFailedPercent, limit: linkLimits{1, 2, 5, 10}, goal: linkLimits{0.1, 0.3, 1, 3}},
	metricTeacherFrames:    {target: "T2", name: "teacher_video_on_time", reduction: reducePassedPercent, limit: repeatLimit(90)},
	metricStudentFreeze:    {target: "T2", name: "student_video_frozen", reduction: reduceFailedPercent, limit: linkLimits{1, 2, 5, 10}, goal: linkLimits{0.1, 0.3, 1, 3}},
	metricStudentFrames:    {target: "T2", name: "student_video_on_time", reduction: reducePassedPercent, limit: repeatLimit(90)},
	metricBrokenReferences: {target: "T2", name: "broken_references"},

	metricLayer:         {target: "T3", name: "best_layer_served", reduction: reducePassedPercent, limit: repeatLimit(90)},
	metricLayerRecovery: {target: "T3", name: "layer_recovery_max", reduction: reduceQuantile, quantile: 1, limit: repeatLimit(5000), goal: repeatLimit(5000), reportOnly: true},

	metricDelay:  {target: "T4", name: "audience_delay_p99", reduction: reduceQuantile, quantile: 0.99, limit: repeatLimit(1000), goal: linkLimits{500}},
	metricCreep:  {target: "T4", name: "delay_creep_p90", reduction: reduceQuantile, quantile: 0.9, limit: repeatLimit(50)},
	metricGrowth: {target: "T4", name: "delay_growth_p90", reduction: reduceQuantile, quantile: 0.9, limit: repeatLimit(50), reportOnly: true},

	metricStageAudio:            {target: "T5", name: "stage_audio_on_time", reduction: reducePassedPercent, limit: repeatLimit(99)},
	metricStageAudioLowCapacity: {target: "T5", name: "stage_audio_below_1mbit", reduction: reducePassedPercent, limit: repeatLimit(99), reportOnly: true},
	metricStageDelay:            {target: "T5", name: "stage_delay_p50", reduction: reduceQuantile, quantile: 0.5, limit: repeatLimit(300), goal: linkLimits{150}, reportOnly: true},

	metricDoubledFrames: {target: "T6", name: "doubled_frames"},
	metricOwnVoice:      {target: "T6", name: "own_voice_frames"},
	metricSkippedSpeech: {target: "T6", name: "skipped_speech_frames"},
	metricGaps:          {target: "T6", name: "audio_gaps"},
	metricDeclaredRate:  {target: "T6", name: "declared_rate_violations"},
	metricObservedRate:  {target: "T6", name: "observed_rate_violations"},
	metricHeard:         {target: "T6", name: "heard_by_teacher_max", reduction: reduceQuantile, quantile: 1, limit: repeatLimit(1000), goal: repeatLimit(300)},
	metricSettleUp:      {target: "T6", name: "settled_up_max", reduction: reduceQuantile, quantile: 1, limit: repeatLimit(5000), goal: repeatLimit(3000)},
	metricSettleDown:    {target: "T6", name: "settled_down_max", reduction: reduceQuantile, quantile: 1, limit: repeatLimit(5000), goal: repeatLimit(4500)},

	metricVoiceDrift:   {target: "T7", name: "voice_drift_p99", reduction: reduceQuantile, quantile: 0.99, limit: repeatLimit(125), goal: repeatLimit(45)},
	metricPictureDrift: {target: "T7", name: "picture_drift_p99", reduction: reduceQuantile, quantile: 0.99, limit: repeatLimit(125), goal: repeatLimit(45)},

	metricHandAnswer: {target: "T8", name: "hand_answer_p99", reduction: reduceQuantile, quantile: 0.99, limit: repeatLimit(500)},
	metricHandErrors: {target: "T8", name: "hand_answer_errors"},
	metricHandQueue:  {target: "T8", name: "hand_queue_errors", classWide: true},

	metricEventOrder:        {target: "T9", name: "event_order_violations"},
	metricStageOccupancy:    {target: "T9", name: "stage_violations", classWide: true},
	metricNonSpeakers:       {target: "T9", name: "non_speaker_streams", classWide: true},
	metricSnapshots:         {target: "T9", name: "inconsistent_snapshots", classWide: true},
	metricForbiddenRequests: {target: "T9", name: "forbidden_requests_accepted", mayLackSamples: true},

	metricLostEvents:    {target: "T10", name: "lost_events"},
	metricDoubledEvents: {target: "T10", name: "doubled_events"},
	metricEventContent:  {target: "T10", name: "event_request_mismatches", classWide: true},
	metricStamps:        {target: "T10", name: "stamp_violations", classWide: true},
	metricLateEvents:    {target: "T10", name: "events_after_their_frame", classWide: true},
	metricEventAnswer:   {target: "T10", name: "event_answer_p99", reduction: reduceQuantile, quantile: 0.99, limit: repeatLimit(500), reportOnly: true},

	metricWritesResumed:             {target: "T11", name: "writes_resumed_max", reduction: reduceQuantile, quantile: 1, limit: repeatLimit(3000), goal: repeatLimit(500), isFaultMetric: true},
	metricPromotionAnswer:           {target: "T12", name: "promotion_answer_max", reduction: reduceQuantile, quantile: 1, limit: repeatLimit(500), isFaultMetric: true},
	metricPromotionsNotRefused:      {target: "T12", name: "promotions_not_refused", isFaultMetric: true},
	metricAcknowledgedWithoutQuorum: {target: "T12", name: "acknowledged_without_quorum", isFaultMetric: true},
	metricVideoBack:                 {target: "T13", name: "video_back_p99", reduction: reduceQuantile, quantile: 0.99, limit: repeatLimit(1000), goal: repeatLimit(1000), isFaultMetric: true, reportOnly: true},
	metricRefusedAudio:              {target: "T14", name: "viewers_refused_audio", isFaultMetric: true},
	metricHearingAgain:              {target: "T14", name: "hearing_again_p99", reduction: reduceQuantile, quantile: 0.99, limit: repeatLimit(2000), goal: linkLimits{2000}, isFaultMetric: true, reportOnly: true},
	metricSpeakersDropped:           {target: "T15", name: "speakers_dropped", isFaultMetric: true, mayLackSamples: true},
	metricHeardAgain:                {target: "T15", name: "speaker_heard_again_max", reduction: reduceQuantile, quantile: 1, limit: repeatLimit(1000), isFaultMetric: true},

	metricJoin:        {target: "T16", name: "join_p99", reduction: reduceQuantile, quantile: 0.99, limit: linkLimits{1000, 3000, 3000, 3000}, goal: linkLimits{500}},
	metricJoinRequest: {target: "T16", name: "join_request_p99", reduction: reduceQuantile, quantile: 0.99, limit: linkLimits{1000, 3000, 3000, 3000}, reportOnly: true},

	metricOverhead: {target: "T18", name: "bytes_per_media_byte", reduction: reduceRatio, limit: linkLimits{1.25, 3, 3, 3}, goal: linkLimits{1.1, 2.2, 2.2, 2.2}},

	metricPathAudio:   {target: "T19", name: "path_audio_on_time", reduction: reducePassedPercent, limit: repeatLimit(99.9)},
	metricPathViewers: {target: "T19", name: "path_viewers_on_time", reduction: reducePassedPercent, limit: repeatLimit(99.5), poolsLinks: true},
	metricPathOutages: {target: "T19", name: "path_recovery_violations"},
	metricPathSilence: {target: "T19", name: "path_silence_max", reduction: reduceQuantile, quantile: 1, limit: repeatLimit(1000), reportOnly: true},

	metricUnconvergedAudio:    {target: convergenceTarget, name: "unconverged_audio", mayLackSamples: true},
	metricUnconvergedVoices:   {target: convergenceTarget, name: "unconverged_voices", mayLackSamples: true},
	metricUnconvergedVideo:    {target: convergenceTarget, name: "unconverged_video", mayLackSamples: true},
	metricUnconvergedDelay:    {target: convergenceTarget, name: "unconverged_delay", mayLackSamples: true},
	metricUnconvergedEvents:   {target: convergenceTarget, name: "unconverged_events", mayLackSamples: true},
	metricUnconvergedBoard:    {target: convergenceTarget, name: "unconverged_board", mayLackSamples: true},
	metricUnconvergedRequests: {target: convergenceTarget, name: "unconverged_requests", mayLackSamples: true},
	metricUnconvergedStage:    {target: convergenceTarget, name: "unconverged_stage", mayLackSamples: true},

	metricQuizAnswer:         {target: quizTarget, name: "quiz_answer_p99", reduction: reduceQuantile, quantile: 0.99, limit: repeatLimit(500)},
	metricQuizAnswerFailover: {target: quizTarget, name: "quiz_answer_failover_p99", reduction: reduceQuantile, quantile: 0.99, limit: repeatLimit(3000), mayLackSamples: true},
	metricQuizAnswerErrors:   {target: quizTarget, name: "quiz_answer_errors", classWide: true},
	metricQuizHistogram:      {target: quizTarget, name: "quiz_histogram_errors", classWide: true},
	metricQuizLeaks:          {target: quizTarget, name: "quiz_leaks", classWide: true},
}
