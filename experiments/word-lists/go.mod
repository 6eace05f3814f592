module github.com/ark-registry/ark/experiments/word-lists

go 1.26.8

require (
	github.com/dlclark/regexp2 v1.12.0 // indirect
	github.com/trustelem/zxcvbn v1.0.1
)
