package own

const defaultEditor = "notepad"
