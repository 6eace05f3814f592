# Clients in a process of their own

An operator hands its clients to [its porter](../internal/server/porter/porter.go). [What slows a vote](votes-under-load.md) says why.
