# What the clients' checks share. It sets `root` and `target`, and builds MERIDIAN unless that is set.
root=$(realpath "$(dirname "${BASH_SOURCE[0]}")/..")
target=$(cd "$root" && realpath -m "${CARGO_TARGET_DIR:-target}")
if [ -z "${MERIDIAN:-}" ]; then
    (cd "$root" && cargo build --locked --package meridian)
    MERIDIAN=$target/debug/meridian
fi
export MERIDIAN PIP_DISABLE_PIP_VERSION_CHECK=1

# Enters the virtual environment of that name, making it if need be.
python_environment() {
    python3 -c 'import ensurepip' 2>/dev/null || { apt-get update -qq && apt-get install -y -qq python3-venv; }
    [ -x "$target/$1/bin/pip" ] || python3 -m venv "$target/$1"
    export PATH=$target/$1/bin:$PATH
}

# Builds the Python client into that folder, by way of its source archive. It needs `build` installed.
build_wheel() {
    local said
    rm -rf "$1"
    said=$(python -m build --outdir "$1" "$root/clients/python" 2>&1) || { echo "$said"; return 1; }
}

maven() {
    command -v mvn >/dev/null || { apt-get update -qq && apt-get install -y -qq maven default-jdk-headless; }
    mvn --batch-mode --quiet "$@"
}
