package floor

import (
	"fmt"
	"math/rand/v2"
	"reflect"
	"strings"
	"testing"

	"zuhra.academy/classroom/internal/class"
	"zuhra.academy/classroom/internal/link"
)

func packCommands(commands []Command) *Batch {
	var batch Batch
	for i := range commands {
		batch.AddCommand(&commands[i])
	}
	return &batch
}

func unpackCommands(batch *Batch) (commands []Command) {
	for command := range batch.ListCommands(new(Command)) {
		commands = append(commands, *command)
	}
	return commands
}

func newRandomStudentCommand(random *rand.Rand) Command {
	student := link.Identity{
		Class: link.ClassRoute{ID: class.ID(1 + random.IntN(2)), Cores: link.Cores{4, link.NodeID(random.IntN(2))}}, Role: link.RoleStudent,
		User:    class.UserID(strings.Repeat("u", 1+random.IntN(class.MaxUserIDSize))),
		Name:    strings.Repeat("n", random.IntN(class.MaxNameSize+1)),
		Session: random.Uint64() >> random.IntN(64),
	}
	request := []class.Request{
		{Kind: class.RequestRaiseHand, LowersWhenAbsent: true, After: 1}, {Kind: class.RequestLowerHand},
		{Kind: class.RequestAnswerQuiz, QuizID: 9, Choice: 2}, {Kind: class.RequestAskQuestion, Text: strings.Repeat("why", 30)},
	}[random.IntN(4)]
	request.Sequence, request.Attempt = 2+random.Uint32N(1000), random.Uint32N(3)
	command := NewCommand(&student, &request)
	command.LinkQuality = class.LinkQuality(random.IntN(int(class.LinkPoor) + 1))
	return command
}

func TestPackedCommandsAndResultsSurviveTheirEncoding(t *testing.T) {
	for seed := range uint64(200) {
		random := rand.New(rand.NewPCG(seed, 0))
		var commands []Command
		var reply, expectedReply Reply
		for range 1 + random.IntN(20) {
			command := newRandomStudentCommand(random)
			answer := class.Answer{Sequence: command.Request.Sequence, Outcome: class.OutcomeAccepted, HandCount: random.Uint32()}
			result := Result{Key: command.GetKey(), Answer: &Answer{answer}}
			commands, expectedReply.Results = append(commands, command), append(expectedReply.Results, result)
			reply.AddResult(&result)
		}
		var batch Batch
		if err := DecodeBody(EncodeBody(packCommands(commands)), &batch); err != nil || len(batch.Commands) > 0 ||
			!reflect.DeepEqual(unpackCommands(&batch), commands) {
			t.Fatalf("seed %d: decoded %+v with error %v, expected %+v", seed, unpackCommands(&batch), err, commands)
		}
		decoded, err := DecodeReply(EncodeBody(&reply))
		if err != nil || len(reply.Results) > 0 || !reflect.DeepEqual(decoded, &expectedReply) {
			t.Fatalf("seed %d: decoded %+v with error %v, expected %+v", seed, decoded, err, expectedReply)
		}
	}
}

func TestTruncatedPackedRequestsYieldOnlyWholeCommands(t *testing.T) {
	hands, _ := newProvenHands(3)
	batch := packCommands(hands.Commands)
	data := batch.Packed[0].Data
	for size := range len(data) {
		batch.Packed[0].Data = data[:size]
		if decoded, expected := unpackCommands(batch), hands.Commands[:size/(len(data)/3)]; fmt.Sprint(decoded) != fmt.Sprint(expected) {
			t.Fatalf("%d of %d bytes yield %+v, expected %+v", size, len(data), decoded, expected)
		}
	}
}

// FuzzPacked requires that any bytes decode to commands which pack to the same commands, and to results with answers.
func FuzzPacked(f *testing.F) {
	hands, _ := newProvenHands(2)
	var reply Reply
	reply.AddResult(&Result{Key: hands.Commands[0].GetKey(), Answer: &Answer{class.Answer{Sequence: 1, Outcome: class.OutcomeAccepted}}})
	f.Add(packCommands(hands.Commands).Packed[0].Data)
	f.Add(reply.PackedResults)
	f.Fuzz(func(t *testing.T, data []byte) {
		commands := unpackCommands(&Batch{Packed: []PackedRequests{{Class: 1, Data: data}}})
		if again := unpackCommands(packCommands(commands)); !reflect.DeepEqual(again, commands) {
			t.Errorf("commands %+v are %+v after another encoding", commands, again)
		}
		decoded, err := DecodeReply(EncodeBody(&Reply{PackedResults: data}))
		if err != nil {
			t.Fatal(err)
		}
		for _, result := range decoded.Results {
			if result.Answer == nil || result.Answer.Sequence != result.Key.Sequence {
				t.Errorf("the result %+v has no answer to its key", result)
			}
		}
	})
}

// replyOutput gathers results as a leader does.
type replyOutput struct {
	Output
	reply Reply
}

func (o *replyOutput) SendResult(_ link.Address, result Result) { o.reply.AddResult(&result) }

// BenchmarkStormBatch measures each step of a leader's work, without its sockets and its log, for one of 250,000 students' hands in
// a batch of six. 900 workers send batches of that size in a storm.
func BenchmarkStormBatch(b *testing.B) {
	const studentCount, batchSize = 250_000, 6
	hands, proofs := newProvenHands(studentCount)
	rand.New(rand.NewPCG(1, 1)).Shuffle(studentCount, func(i, j int) {
		hands.Commands[i], hands.Commands[j], proofs[i], proofs[j] = hands.Commands[j], hands.Commands[i], proofs[j], proofs[i]
	})
	var messages, entries [][]byte
	for first := 0; first+batchSize <= studentCount; first += batchSize {
		batch := packCommands(hands.Commands[first:][:batchSize])
		batch.Label = BatchLabel{Class: 7, Number: uint32(first + 1)}
		messages = append(messages, link.AttachProofs(EncodeMessage(MessageProposal, 0, batch), proofs[first:][:batchSize]))
		entries = append(entries, AppendConditions(EncodeBody(batch), Conditions{UnixSeconds: 1 << 30, RuleVersion: CurrentRules}))
	}
	hands, shard, logIndex := Batch{}, NewShard(), uint64(1)
	for _, step := range []struct {
		name string
		run  func(index int) bool
	}{
		{"filter", func(index int) bool { return filterRelayMessage(messages[index]) != nil }},
		{"apply", func(index int) bool {
			var output replyOutput
			logIndex++
			err := shard.Apply(logIndex, link.Address{}, entries[index], &output)
			return err == nil && EncodeMessage(MessageReply, 0, &output.reply) != nil
		}},
	} {
		b.Run(step.name, func(b *testing.B) {
			b.ReportAllocs()
			for index := 0; b.Loop(); index++ {
				if !step.run(index % len(messages)) {
					b.Fatal("the batch was dropped")
				}
			}
			b.ReportMetric(float64(b.Elapsed().Nanoseconds())/float64(b.N*batchSize), "ns/hand")
		})
	}
}
