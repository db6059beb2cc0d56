# Functions shared by the scripts in this directory and by .ci/run. Source it from Bash.
# shellcheck shell=bash

repository_root=$(cd "$(dirname "${BASH_SOURCE[0]}")/.." && pwd)

# Installs the missing Debian packages of the named groups of scripts/packages.txt.
install_packages() {
  local groups=" $* " group names package missing=()
  while read -r group names; do
    [[ $groups == *" $group "* ]] || continue
    for package in $names; do
      [[ $(dpkg-query -W -f '${db:Status-Status}' "$package" 2>/dev/null) == installed ]] ||
        missing+=("$package")
    done
  done <"$repository_root/scripts/packages.txt"
  ((${#missing[@]} > 0)) || return 0

  if ! command -v apt-get >/dev/null; then
    echo "apt-get is not available. Install the equivalents of these Debian 12 packages," \
      "then run 'cmake --preset release && cmake --build build': ${missing[*]}" >&2
    return 1
  fi
  local apt_get=(env DEBIAN_FRONTEND=noninteractive apt-get -qq -o DPkg::Lock::Timeout=600)
  ((EUID == 0)) || apt_get=(sudo "${apt_get[@]}")
  echo "Installing Debian packages: ${missing[*]}" >&2
  "${apt_get[@]}" update </dev/null
  "${apt_get[@]}" install -y --no-install-recommends "${missing[@]}" </dev/null
}

# find_conda_program PROGRAM VERSION [PACKAGE...]
# Prints the path of a program that Debian 12 lacks: the one on PATH if it has that version,
# otherwise a copy from conda-forge, which it installs in the user's cache directory.
find_conda_program() {
  local program=$1 version=$2 packages=("${@:3}")
  ((${#packages[@]} > 0)) || packages=("$program")
  if [[ $("$program" --version 2>/dev/null) == *" $version"* ]]; then
    command -v "$program"
    return
  fi
  local prefix=${XDG_CACHE_HOME:-$HOME/.cache}/neroli/$program-$version
  if [[ ! -x $prefix/bin/$program ]]; then
    if ! command -v micromamba >/dev/null; then
      echo "$program $version is not on PATH: install it, or micromamba to have it installed" >&2
      return 1
    fi
    micromamba create --quiet --yes --prefix "$prefix" --channel conda-forge \
      "${packages[@]/%/=$version}" >&2 || return
  fi
  echo "$prefix/bin/$program"
}

# Prints how many compilers or tests to run at once: NEROLI_JOBS if it is set, otherwise one per
# core and at most one per 1.5 GiB of memory, within the limits of the process's cgroup.
get_job_count() {
  if [[ -n ${NEROLI_JOBS:-} ]]; then
    echo "$NEROLI_JOBS"
    return
  fi
  local core_count memory_bytes limit period
  core_count=$(nproc)
  memory_bytes=$(($(awk '$1 == "MemAvailable:" { print $2 }' /proc/meminfo) * 1024))
  if read -r limit 2>/dev/null </sys/fs/cgroup/memory.max && [[ $limit != max ]]; then
    memory_bytes=$((limit < memory_bytes ? limit : memory_bytes))
  fi
  if read -r limit period 2>/dev/null </sys/fs/cgroup/cpu.max && [[ $limit != max ]]; then
    limit=$(((limit + period - 1) / period))
    core_count=$((limit < core_count ? limit : core_count))
  fi
  local job_count=$((memory_bytes / (1536 * 1024 * 1024)))
  job_count=$((job_count < core_count ? job_count : core_count))
  echo $((job_count > 1 ? job_count : 1))
}

# configure_preset PRESET [CMAKE_OPTIONS...]
configure_preset() {
  cmake -S "$repository_root" --log-level=WARNING --preset "$@" >/dev/null
}

# build_preset PRESET [CMAKE_BUILD_OPTIONS...]
build_preset() {
  # If ccache is the compiler launcher, CCACHE_BASEDIR lets checkouts share its entries.
  (cd "$repository_root" && CCACHE_BASEDIR=$repository_root \
    cmake --build --parallel "$(get_job_count)" --preset "$@")
}

# test_preset PRESET [CTEST_OPTIONS...]
test_preset() {
  (cd "$repository_root" && ctest --parallel "$(get_job_count)" --preset "$@")
}

# Builds the release preset with its tests and benchmarks, after any concurrent build of it.
build_release_tests() {
  mkdir -p "$repository_root/build"
  {
    flock 9 && configure_preset release -DNEROLI_BUILD_TESTS=ON && build_preset release
  } 9>"$repository_root/build/build.lock"
}
