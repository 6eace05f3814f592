// Package flood holds tests only. They set hostile clients and failing disks on real operators and a real mirror, and
// demand that honest clients still get through and that memory stays bounded. Nothing in them is timed.
//
// Each source is its own address in 127.0.0.0/8, which Linux allows. With -full the limits are the defaults, and the
// floods are to match.
package flood
