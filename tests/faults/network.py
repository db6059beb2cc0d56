"""A private network with one namespace per node, in which any link can be cut in one direction.

The calling process moves into a new user and network namespace and is the router. It needs no
privilege, changes nothing outside these namespaces, and reaches every node during a partition.
"""

import ctypes
import os
import subprocess
from collections.abc import Callable, Iterable
from pathlib import Path

CLONE_NEWUSER = 0x10000000
CLONE_NEWNET = 0x40000000

Link = tuple[int, int]  # (source node ID, destination node ID)


class NamespaceUnavailableError(Exception):
    """The system does not permit unprivileged namespaces."""


def get_node_host(node_id: int) -> str:
    return f"10.0.{node_id}.2"


def run_ip_commands(commands: Iterable[str], prefix: Iterable[str] = ()) -> None:
    text = "".join(f"{command}\n" for command in commands)
    subprocess.run([*prefix, "ip", "-batch", "-"], input=text, text=True, check=True)


def enter_router_namespace() -> None:
    user_id, group_id = os.geteuid(), os.getegid()
    if ctypes.CDLL(None, use_errno=True).unshare(CLONE_NEWUSER | CLONE_NEWNET) != 0:
        raise NamespaceUnavailableError(f"unshare failed: {os.strerror(ctypes.get_errno())}")
    try:
        Path("/proc/self/setgroups").write_text("deny")
        Path("/proc/self/uid_map").write_text(f"0 {user_id} 1")
        Path("/proc/self/gid_map").write_text(f"0 {group_id} 1")
        Path("/proc/sys/net/ipv4/ip_forward").write_text("1")
        # A reverse path filter would turn a one-way cut into a two-way cut.
        for interface in ("all", "default"):
            Path(f"/proc/sys/net/ipv4/conf/{interface}/rp_filter").write_text("0")
    except OSError as error:
        raise NamespaceUnavailableError(f"cannot configure the namespace: {error}") from error


def get_namespace_prefix(holder: subprocess.Popen[bytes]) -> list[str]:
    return ["nsenter", f"--target={holder.pid}", "--net"]


def create_node_namespace(node_id: int) -> subprocess.Popen[bytes]:
    """Returns a `cat` that holds the namespace until its input closes or this process exits."""
    holder = subprocess.Popen(
        ["unshare", "--net", "sh", "-c", "echo; exec cat"],
        stdin=subprocess.PIPE,
        stdout=subprocess.PIPE,
    )
    holder.stdout.readline()
    router_host = f"10.0.{node_id}.1"
    run_ip_commands(
        [
            f"link add name node{node_id} type veth peer name eth0 netns {holder.pid}",
            f"address add {router_host}/24 dev node{node_id}",
            f"link set node{node_id} up",
        ]
    )
    run_ip_commands(
        [
            f"address add {get_node_host(node_id)}/24 dev eth0",
            "link set lo up",
            "link set eth0 up",
            f"route add default via {router_host}",
        ],
        get_namespace_prefix(holder),
    )
    return holder


class Network:
    """Precondition: the process has one thread, and has created no other Network."""

    def __init__(self, node_count: int) -> None:
        enter_router_namespace()
        self._detached_holders: list[subprocess.Popen[bytes]] = []
        self._holders = [create_node_namespace(node_id) for node_id in range(node_count)]

    def replace_namespace(self, node_id: int) -> Callable:
        """Moves the node's address to a new namespace. Returns the function that moves it back."""
        old_holder = self._holders[node_id]
        link, old_link = f"node{node_id}", f"detached{len(self._detached_holders)}"
        self._detached_holders.append(old_holder)
        run_ip_commands([f"link set {link} down", f"link set {link} name {old_link}"])
        self._holders[node_id] = create_node_namespace(node_id)

        def restore_namespace() -> None:
            run_ip_commands([f"link delete {link}", f"link set {old_link} name {link} up"])
            self._holders[node_id].communicate()
            self._holders[node_id] = old_holder

        return restore_namespace

    def get_command_prefix(self, node_id: int) -> list[str]:
        return get_namespace_prefix(self._holders[node_id])

    def cut_links(self, links: list[Link]) -> None:
        """Drops the packets of `links` silently. Cuts of one link nest."""
        self._change_rules("add", links)

    def restore_links(self, links: list[Link]) -> None:
        self._change_rules("delete", links)

    def limit_bandwidth(self, node_id: int, megabits_per_second: int | None) -> None:
        """Limits what the node sends and receives. None removes the limit."""
        for prefix, device in (([], f"node{node_id}"), (self.get_command_prefix(node_id), "eth0")):
            command = f"tc qdisc delete dev {device} root"
            if megabits_per_second:
                command = f"tc qdisc add dev {device} root tbf rate {megabits_per_second}mbit"
                command += " burst 64k latency 100ms"
            subprocess.run([*prefix, *command.split()], check=True)

    def _change_rules(self, verb: str, links: list[Link]) -> None:
        run_ip_commands(
            f"rule {verb} from {get_node_host(source)} to {get_node_host(destination)} blackhole"
            for source, destination in links
        )
