# The speed of the whole zone
