package floor

import (
	"iter"
	"math"

	"zuhra.academy/classroom/internal/class"
	"zuhra.academy/classroom/internal/codec"
	"zuhra.academy/classroom/internal/link"
)

// Students' requests and their results are nearly all that floor control handles in a storm. As CBOR maps they would take twice the
// bytes and several times the CPU time, so this file encodes them as plain sequences of fields.

// PackedRequests holds the requests of students of one class.
type PackedRequests struct {
	_     struct{} `cbor:",toarray"`
	Class class.ID
	Cores link.Cores
	// Data has, for each request, its author's user ID, name and session, Command.LinkQuality, and the encoded request.
	Data []byte
}

// AddCommand appends command to the batch, in the packed form if it is a student's. The batch applies packed commands after all others.
// A student's command must be a result of NewCommand.
func (b *Batch) AddCommand(command *Command) {
	if command.Role != link.RoleStudent {
		b.Commands = append(b.Commands, *command)
		return
	}
	if count := len(b.Packed); count == 0 || b.Packed[count-1].Class != command.Class || b.Packed[count-1].Cores != command.Cores {
		b.Packed = append(b.Packed, PackedRequests{Class: command.Class, Cores: command.Cores})
	}
	var buffer [64]byte
	packed := &b.Packed[len(b.Packed)-1]
	data := codec.AppendUint(codec.AppendBytes(codec.AppendBytes(packed.Data, command.User), command.Name), command.Session)
	packed.Data = codec.AppendBytes(append(data, byte(command.LinkQuality)), class.AppendRequest(buffer[:0], &command.Request.Request))
}

// ListCommands yields the batch's commands in the order in which they are applied. It overwrites the target of buffer with each one.
// A malformed request ends the list of its PackedRequests.
func (b *Batch) ListCommands(buffer *Command) iter.Seq[*Command] {
	return func(yield func(*Command) bool) {
		for i := range b.Commands {
			*buffer = b.Commands[i]
			if !yield(buffer) {
				return
			}
		}
		for i := range b.Packed {
			packed := &b.Packed[i]
			for reader := codec.NewReader(packed.Data); reader.Len() > 0 && packed.readCommand(&reader, buffer); {
				if !yield(buffer) {
					return
				}
			}
		}
	}
}

// readCommand sets the target of command, and reports whether its encoding was well-formed.
func (p *PackedRequests) readCommand(reader *codec.Reader, command *Command) bool {
	*command = Command{Class: p.Class, Cores: p.Cores, Role: link.RoleStudent}
	command.User, command.Name = class.UserID(reader.ReadBytes(class.MaxUserIDSize)), string(reader.ReadBytes(class.MaxNameSize))
	command.Session, command.LinkQuality = reader.ReadUint(math.MaxUint64), class.LinkQuality(reader.ReadUint(uint64(class.LinkPoor)))
	return command.Request.UnmarshalBinary(reader.ReadBytes(reader.Len())) == nil && reader.Err() == nil
}

// AddResult appends result to the reply, in the packed form if it is an answer to a student. DecodeReply puts both forms into Results.
func (r *Reply) AddResult(result *Result) {
	key := &result.Key
	if result.Answer == nil || key.User == "" || key.IsStaff || key.Sequence != result.Answer.Sequence {
		r.Results = append(r.Results, *result)
		return
	}
	var buffer [64]byte
	data := codec.AppendUint(codec.AppendBytes(codec.AppendUint(r.PackedResults, key.Class), key.User), key.Session)
	r.PackedResults = codec.AppendBytes(data, class.AppendAnswer(buffer[:0], &result.Answer.Answer))
}

// unpackResults moves PackedResults to Results. It omits a malformed answer, which must not cost other classes theirs.
func (r *Reply) unpackResults() {
	for reader := codec.NewReader(r.PackedResults); reader.Len() > 0; {
		key := Key{
			Class: class.ID(reader.ReadUint(math.MaxUint32)), User: class.UserID(reader.ReadBytes(class.MaxUserIDSize)),
			Session: reader.ReadUint(math.MaxUint64),
		}
		if answer := new(Answer); answer.UnmarshalBinary(reader.ReadBytes(reader.Len())) == nil {
			key.Sequence = answer.Sequence
			r.Results = append(r.Results, Result{Key: key, Answer: answer})
		}
	}
	r.PackedResults = nil
}
