module github.com/ark-registry/ark/experiments/ecdsa

go 1.26.0

require filippo.io/bigmod v0.1.0

require golang.org/x/sys v0.51.0 // indirect
