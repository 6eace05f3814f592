// This file only keeps the prototype out of the project's build. README.md says how to run it.
module sealed

go 1.26.0
