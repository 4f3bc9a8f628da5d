package measure

import (
	"fmt"
	"sync"
)

const maxListedViolations = 20

// Violations collects wrong answers. It is safe for concurrent use.
type Violations struct {
	mutex    sync.Mutex
	messages []string
	count    int
}

// Addf records one violation.
func (v *Violations) Addf(format string, args ...any) {
	v.mutex.Lock()
	defer v.mutex.Unlock()
	v.count++
	if v.count <= maxListedViolations {
		v.messages = append(v.messages, fmt.Sprintf(format, args...))
	}
}

// ListMessages returns the first violations, followed by the number of further ones. The result is never nil.
func (v *Violations) ListMessages() []string {
	v.mutex.Lock()
	defer v.mutex.Unlock()
	messages := append([]string{}, v.messages...)
	if v.count > len(messages) {
		messages = append(messages, fmt.Sprintf("%d further violations", v.count-len(messages)))
	}
	return messages
}
