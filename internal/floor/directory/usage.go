package directory

import (
	"slices"

	"zuhra.academy/classroom/internal/class"
)

// OperationUsage adds each element of Command.Usage to its class, and then reads the total of the class Route.ID.
const OperationUsage Operation = 41

// maxUsageTokenCount exceeds the additions that all gateways make while one of them repeats a command.
const maxUsageTokenCount = 32

// Usage is what cores and relays have spent on the people of a class.
type Usage struct {
	Class              class.ID `cbor:"1,keyasint,omitempty"`
	SentBytes          uint64   `cbor:"2,keyasint,omitempty"`
	ViewerMilliseconds uint64   `cbor:"3,keyasint,omitempty"`
}

// AddUsage adds the amounts of other to u.
func (u *Usage) AddUsage(other Usage) {
	u.SentBytes += other.SentBytes
	u.ViewerMilliseconds += other.ViewerMilliseconds
}

// usageAccount is a class's total, and the tokens of the last commands that have added to it.
type usageAccount struct {
	Total  Usage    `cbor:"1,keyasint"`
	Tokens []uint64 `cbor:"2,keyasint"`
}

func (d *Directory) applyUsageCommand(entryIndex uint64, command *Command) (total Usage) {
	for _, added := range command.Usage {
		index, isFound := d.indexByID[added.Class]
		if !isFound || slices.Contains(d.entries[index].Usage.Tokens, command.Token) {
			continue
		}
		d.version.AdmitEntry(entryIndex)
		account := &d.entries[index].Usage
		account.Total.AddUsage(added)
		account.Tokens = append(account.Tokens[max(0, len(account.Tokens)+1-maxUsageTokenCount):], command.Token)
	}
	if index, isFound := d.indexByID[command.Route.ID]; isFound {
		total = d.entries[index].Usage.Total
	}
	return total
}
