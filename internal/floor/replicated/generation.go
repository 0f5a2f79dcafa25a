package replicated

import "zuhra.academy/classroom/internal/link"

// Generation orders the data of a class relative to its erasures, also across a restore. Its high 32 bits are a log epoch, and its low
// bits count the erasures that were prepared in that epoch.
type Generation uint64

// GetFirstGeneration returns the lowest Generation of epoch.
func GetFirstGeneration(epoch link.LogEpoch) Generation { return Generation(epoch) << 32 }

// GetLogEpoch returns the log epoch that includes generation.
func GetLogEpoch(generation Generation) link.LogEpoch { return link.LogEpoch(generation >> 32) }

// GetGeneration returns the Generation of the data that the entry being applied adds. It is 0 before disk format 9.
func (c *Class) GetGeneration() Generation {
	if !c.HasRules(RulesOfFormat9) {
		return 0
	}
	return max(c.MinGeneration, GetFirstGeneration(c.LogEpoch))
}
