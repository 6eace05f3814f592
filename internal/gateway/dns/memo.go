package dns

import "sync"

// A memo remembers at most limit values. When its newer half is full, it forgets the older.
type memo[K comparable, V any] struct {
	limit int

	mu           sync.RWMutex
	newer, older map[K]V
}

func (m *memo[K, V]) get(key K) (value V, ok bool) {
	m.mu.RLock()
	defer m.mu.RUnlock()
	if value, ok = m.newer[key]; !ok {
		value, ok = m.older[key]
	}
	return value, ok
}

func (m *memo[K, V]) put(key K, value V) {
	m.mu.Lock()
	defer m.mu.Unlock()
	if m.newer == nil || len(m.newer) >= m.limit/2 {
		m.newer, m.older = map[K]V{}, m.newer
	}
	m.newer[key] = value
}
