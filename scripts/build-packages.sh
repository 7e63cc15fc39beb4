#!/usr/bin/env bash
# Builds a Debian package and an OCI image of the production binary. See "Packages" in docs/monitoring.md.
set -euo pipefail
umask 022

usage='usage: build-packages.sh OUTPUT_DIRECTORY [BINARY]'
readonly IMAGE_USER=65532:65532 CA_BUNDLE=/etc/ssl/certs/ca-certificates.crt

fail() {
  echo "build-packages.sh: $*" >&2
  exit 1
}

# Copies the binary and its licence into the file system at $1.
install_program() {
  install -D -m 755 "$binary" "$1/usr/bin/delmora"
  install -D -m 644 "$repository/LICENSE" "$1/usr/share/doc/delmora/copyright"
}

build_deb() {
  local root=$work_directory/deb unit dependencies
  install_program "$root"
  install -m 644 "$repository/CHANGELOG.md" "$root/usr/share/doc/delmora/"
  install -D -m 644 -t "$root/usr/share/delmora" "$repository"/deploy/{*.toml,prometheus-alerts.yml,grafana-dashboard.json}
  install -d "$root"/{etc/delmora,lib/systemd/system,usr/lib/modules-load.d}
  for unit in "$repository"/deploy/*.service; do
    sed 's|/usr/local/bin|/usr/bin|' "$unit" >"$root/lib/systemd/system/${unit##*/}"
  done
  echo tcp_bbr >"$root/usr/lib/modules-load.d/delmora.conf"
  install -D -m 755 -t "$root/DEBIAN" "$repository"/deploy/debian/{postinst,prerm}
  # dpkg-shlibdeps requires a source package's control file.
  install -D /dev/null "$work_directory/debian/control"
  dependencies=$(cd "$work_directory" && dpkg-shlibdeps -O "$root/usr/bin/delmora")
  cat >"$root/DEBIAN/control" <<EOF_CONTROL
Package: delmora
Version: $version
Architecture: $architecture
Maintainer: ${DEB_MAINTAINER:-The Delmora project}
Section: net
Priority: optional
Installed-Size: $(du -sk "$root" | cut -f1)
Depends: ${dependencies#shlibs:Depends=}, passwd
Recommends: ca-certificates
Description: Byzantine fault tolerant agreement for a settlement network
 The validator and the commands of banks, auditors and operators.
EOF_CONTROL
  dpkg-deb --root-owner-group -Zzstd --build "$root" "$output_directory/delmora_${version}_$architecture.deb"
}

build_image() {
  local root=$work_directory/image layout=$work_directory/layout file
  local image=$layout:$version
  install_program "$root"
  for file in $(ldd "$binary" | grep -o '/[^ ]*') $CA_BUNDLE /usr/share/doc/{libc6,libgcc-s1,ca-certificates}/copyright; do
    install -D -m 755 "$file" "$root$file"
  done
  install -d "$root"/{etc/delmora,var/lib/delmora,run/delmora,proc}
  install -d -m 1777 "$root"/{tmp,var/tmp}
  umoci init --layout "$layout"
  umoci new --image "$image"
  tar --create --owner=0 --group=0 --numeric-owner --sort=name -C "$root" . >"$root.tar"
  umoci raw add-layer --image "$image" "$root.tar"
  umoci config --image "$image" --config.user $IMAGE_USER --config.entrypoint /usr/bin/delmora \
    --config.cmd validator --config.cmd --config --config.cmd /etc/delmora/validator.toml \
    --config.label "org.opencontainers.image.version=$version" --config.label org.opencontainers.image.licenses=Apache-2.0
  umoci gc --layout "$layout"
  tar --create --owner=0 --group=0 -C "$layout" . >"$output_directory/delmora_${version}_$architecture.oci.tar"
}

[[ $# == [12] && $1 != -* ]] || fail "$usage"
for program in dpkg-deb dpkg-shlibdeps umoci; do
  command -v $program >/dev/null || fail "$program is missing: install the packages dpkg-dev and umoci"
done
repository=$(realpath "$(dirname "$0")/..")
output_directory=$1 binary=${2-}
work_directory=$(mktemp -d)
trap 'rm -rf "$work_directory"' EXIT
if [[ -z $binary ]]; then
  cargo install --locked --path "$repository/crates/delmora" --no-default-features --root "$work_directory"
  binary=$work_directory/bin/delmora
fi
[[ -x $binary ]] || fail "$binary is not executable"
binary=$(realpath "$binary")
! "$binary" devnet --help &>/dev/null || fail "$binary has fault injection: build it with --no-default-features"
version=$("$binary" --version | awk '{ print $2 }')
architecture=$(dpkg --print-architecture)
mkdir -p "$output_directory"
build_deb
build_image
ls "$output_directory"/delmora_"$version"_*
