package swarm

// UncheckedDescription names what a passed swarm does not show. journal/k60-exemptions.md has the reasons.
const UncheckedDescription = "the times of T11 to T15; requests that a full outbox rejects; a floor node's death while half of them " +
	"are dead or restarted; and what `sim` lists as unchecked for a seed's scenario"
