"""Each library installs as docs/install.md says, and then runs the example of its README."""

import os
import re
import shutil
import subprocess
import sys

import pytest
from drivers import CLIENTS_DIRECTORY
from servers import generate_account_id

# Go takes only a URL with a host, so git maps this one to a directory, and may use no network.
GO_REPOSITORY = "git.example/mergeledger.git"

INSTALL_SCRIPTS = {
    ("go", "package"): """
        git -C $SOURCE archive --prefix=mergeledger/ HEAD:clients/go | tar -x
        go mod init shop
        go mod edit -replace mergeledger=./mergeledger
        go mod tidy""",
    ("go", "git"): f"""
        export GOPRIVATE=git.example GOMODCACHE=$PWD/.modules GOFLAGS=-modcacherw
        export GOPROXY=off GIT_CONFIG_GLOBAL=$PWD/.gitconfig
        git config --global protocol.allow never
        git config --global protocol.file.allow always
        git config --global url.file://$SOURCE.insteadOf https://git.example/mergeledger
        go mod init shop
        go mod edit -replace mergeledger={GO_REPOSITORY}/clients/go@main
        go mod tidy""",
    ("typescript", "package"): """
        (cd $SOURCE/clients/typescript && npm ci && npm pack --pack-destination $OLDPWD)
        npm init --yes
        npm install ./mergeledger-*.tgz""",
    ("typescript", "git"): """
        npm init --yes
        npm install git+file://$SOURCE""",
    ("python", "package"): """
        $PYTHON -m pip wheel --no-deps $SOURCE/clients/python
        $PYTHON -m pip install --target . "$(ls mergeledger-*.whl)[asyncio]" """,
    ("python", "git"): """
        $PYTHON -m pip install --target . \\
            "mergeledger[asyncio] @ git+file://localhost$SOURCE#subdirectory=clients/python" """,
}
EXAMPLES = {
    "go": ("main.go", "go run ."),
    "typescript": ("main.mjs", "node main.mjs"),
    "python": ("main.py", "$PYTHON -S main.py"),
}


def run_script(script, directory, **variables):
    environment = os.environ | {"PYTHON": sys.executable, "PYTHONPATH": ""} | variables
    subprocess.run(["bash", "-euc", script], cwd=directory, env=environment, check=True)


@pytest.fixture(scope="module")
def repository(tmp_path_factory):
    """A commit of the working tree's libraries."""
    directory = tmp_path_factory.mktemp("repository")
    ignore = shutil.ignore_patterns("node_modules", "dist", "__pycache__", ".*_cache")
    shutil.copytree(CLIENTS_DIRECTORY, directory / "clients", ignore=ignore)
    shutil.copy(CLIENTS_DIRECTORY.parent / "package.json", directory)
    commit = "git -c user.name=test -c user.email=test@git.example commit -qm libraries"
    run_script(f"git init -qb main && git add . && {commit}", directory)
    return directory


@pytest.mark.parametrize(("language", "source"), INSTALL_SCRIPTS)
def test_installed_library_runs_its_example(cluster, repository, tmp_path, language, source):
    file_name, command = EXAMPLES[language]
    readme = (CLIENTS_DIRECTORY / language / "README.md").read_text()
    example = "\n".join(re.findall(rf"(?s)```{language}\n(.*?)```", readme))
    # The examples have equal IDs, so each run gets its own accounts and keys.
    payer, payee = generate_account_id(), generate_account_id()
    example = re.sub("100[12]", lambda match: payer if match[0] == "1001" else payee, example)
    (tmp_path / file_name).write_text(example.replace("order-", f"{payer}-"))
    variables = {
        "SOURCE": str(repository),
        "LEDGER_URL": cluster.urls[0],
        "LEDGER_TOKEN": cluster.token,
    }
    run_script(f"{INSTALL_SCRIPTS[language, source]}\n{command}", tmp_path, **variables)
    assert cluster.get_balance(payee) > 0
