"""A verifier for the .ark registry, written from docs/protocol.md alone. Section numbers refer to that document."""
