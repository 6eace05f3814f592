// Package memo lets several programs share a record's memo. It is a JSON object, with a member for each program.
package memo

import (
	"encoding/json"
	"fmt"
)

// Get reads a program's member into a value, and reports whether it is there and well formed.
func Get(memo []byte, program string, into any) bool {
	var members map[string]json.RawMessage
	return json.Unmarshal(memo, &members) == nil && json.Unmarshal(members[program], into) == nil
}

// With returns a copy of a memo, as a JSON object, in which the member named program has the given value. Other members
// are kept. A memo that is not a JSON object belongs wholly to its writer, so With returns an error for it.
func With(memo []byte, program string, value any) ([]byte, error) {
	members := map[string]json.RawMessage{}
	if len(memo) > 0 && (json.Unmarshal(memo, &members) != nil || members == nil) {
		return nil, fmt.Errorf("another program's memo is in the way: %.40q is no JSON object", memo)
	}
	text, err := json.Marshal(value)
	if err != nil {
		return nil, err
	}
	members[program] = text
	return json.Marshal(members)
}
