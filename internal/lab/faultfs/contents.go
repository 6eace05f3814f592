package faultfs

// Contents returns every file's bytes by its name, so that a test can compare a directory with what it was.
func (m *Memory) Contents() map[string]string {
	m.mu.RLock()
	defer m.mu.RUnlock()
	contents := map[string]string{}
	for name, node := range m.files {
		contents[name] = string(node.data)
	}
	return contents
}

// Put gives a file these contents, behind the back of whoever has it open. It is not a step, and cannot fail.
func (m *Memory) Put(name, contents string) {
	m.mu.Lock()
	defer m.mu.Unlock()
	m.files[name] = &inode{data: []byte(contents), synced: len(contents)}
}
