# The Debian package. The script "build" beside this file sets the variables.
# Debian's own "ark" is KDE's archiver, which also installs /usr/bin/ark.
name: ark-registry
conflicts: [ark]
version: ${VERSION}
arch: ${ARCH}
section: net
maintainer: The .ark authors
homepage: https://github.com/ark-registry/ark
license: Apache-2.0
description: |
  own, read and serve names in the .ark registry
  The ark command, with systemd units for an operator, a mirror, a DNS gateway
  and dynamic updates. No service is enabled, started or restarted by this package.

contents:
  - {src: "${TREE}/bin/ark", dst: /usr/bin/ark, expand: true}
  - {src: "${UNITS}/*.service", dst: /usr/lib/systemd/system/, expand: true}
  - {src: "${TREE}/deploy/sysusers.conf", dst: /usr/lib/sysusers.d/ark-registry.conf, expand: true}
  - {src: "${TREE}/deploy/{operator.toml,sponsors.toml,sysctl.conf,alerts.yml,dashboard.json}", dst: /usr/share/ark-registry/, expand: true}
  - {src: "${TREE}/*.md", dst: /usr/share/doc/ark-registry/, expand: true}
  - {src: "${TREE}/docs", dst: /usr/share/doc/ark-registry/docs, type: tree, expand: true}
  - {src: "${TREE}/LICENSE", dst: /usr/share/doc/ark-registry/copyright, expand: true}
  - {dst: /etc/ark, type: dir}

scripts:
  postinstall: deploy/release/postinstall
