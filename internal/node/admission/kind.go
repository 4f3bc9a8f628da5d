package admission

// Kind is a kind of work.
type Kind int

// The kinds of work that a method can have.
const (
	KindStatus Kind = iota
	KindLookup
	KindDispute
	KindPage
	KindCertificate
	KindSubmission
)
