package history

// HTTPLog is the record of a class without people, to which one caller sent HTTP writes, each after the previous one's reply.
type HTTPLog struct {
	ClassName string
	// ClassID is that of the first creation's reply, or 0.
	ClassID uint32
	Writes  []HTTPWrite
	// Audit holds the final audit records of that class, followed by those of a later class with ClassName.
	Audit []AuditRecord
	// Updates holds the PATCH requests, which write no audit record. Each sets the title to its Action. FinalTitle is from the audit.
	Updates    []HTTPWrite
	FinalTitle string
}

// AuditRecord identifies a write within its HTTPLog.
type AuditRecord struct{ Action, Student string }

// HTTPWrite is one request, and the audit record that it writes if it takes effect.
type HTTPWrite struct {
	AuditRecord
	Start   Time
	Outcome Outcome
}
