module github.com/ark-registry/ark/experiments/by-reference

go 1.26.0
