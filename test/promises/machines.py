"""What a cluster of the rig can stand on besides memory: disks that lose their power or fill up, and PostgreSQL with an S3 bucket."""
import contextlib, fcntl, glob, json, os, shutil, signal, struct, subprocess, time, urllib.request
from pathlib import Path


def run(*argv, check=True):
    done = subprocess.run(list(map(str, argv)), capture_output=True, text=True, stdin=subprocess.DEVNULL)
    if check and done.returncode:
        raise RuntimeError(f"the rig failed: {argv}: {done.stderr[-500:]}")
    return done


def wait_for(what, holds, seconds=120):
    end = time.monotonic() + seconds
    while not holds():
        if time.monotonic() > end:
            raise RuntimeError(f"the rig failed: it waited in vain for {what}")
        time.sleep(0.1)


class Disk:
    """Puts a folder on an ext4 of its own, which commits its journal only when a program syncs."""

    def __init__(self, folder):
        self.folder, self.image, before = folder, f"{folder}.image", f"{folder}.before"
        os.rename(folder, before), os.mkdir(folder)
        run("mkfs.ext4", "-q", "-m", 0, "-E", "lazy_itable_init,lazy_journal_init", self.image, "4g")
        self.mount()
        run("cp", "-a", before + "/.", folder), shutil.rmtree(before), self.sync()

    def mount(self):
        run("mount", "-o", "loop,commit=3600,noinit_itable,noauto_da_alloc", self.image, self.folder)

    def sync(self):
        run("sync", "-f", self.folder)

    def cut_power(self):
        fd = os.open(self.folder, os.O_RDONLY)
        fcntl.ioctl(fd, 0x8004587D, struct.pack("I", 2))  # EXT4_IOC_SHUTDOWN, with no flush of the journal
        os.close(fd)

    def restore_power(self):
        wait_for("a disk to be unused", lambda: not run("umount", self.folder, check=False).returncode)
        wait_for("a loop device to be free", lambda: not run("losetup", "-j", self.image).stdout)
        self.mount()

    @contextlib.contextmanager
    def frozen(self):
        """Every write hangs meanwhile."""
        run("fsfreeze", "-f", self.folder)
        try:
            yield
        finally:
            run("fsfreeze", "-u", self.folder)

    def fill(self, leave):
        free = shutil.disk_usage(self.folder).free
        run("fallocate", "-l", max(4096, free - leave), f"{self.folder}/filler-{free}", check=False)

    def free(self):
        [os.remove(file) for file in glob.glob(f"{self.folder}/filler-*")], self.sync()


class Bucket:
    """SeaweedFS, on a host of the cluster's network."""
    NAMES = ["bucket"]

    def __init__(self, cluster, places, python):
        self.cluster, self.places, self.processes, bucket = cluster, places, {}, cluster.scratch / "memory/bucket"
        os.environ.update(AWS_ACCESS_KEY_ID="promises", AWS_SECRET_ACCESS_KEY="promises-secret")
        for name in self.NAMES:
            cluster.add_host(name)
        host, weed = cluster.address["bucket"], os.path.join(os.path.dirname(os.path.abspath(python)), "weed")
        bucket.mkdir()
        self.spawn("bucket", "unshare", "-m", "sh", "-c", 'mount --bind "$0" /tmp && exec "$@"', bucket, weed, "server", "-dir=/tmp", f"-ip={host}", "-s3",  # its sockets go in /tmp
                   "-master.telemetry=false", "-master.peers=none", "-master.volumeSizeLimitMB=500", "-volume.max=50", "-volume.minFreeSpace=10MiB")
        wait_for("the bucket", lambda: self.filer("PUT", "ready", b"yes" * 1000) is not None and self.listening(host, 8333))
        self.url = f"s3://claims?endpoint=http://{host}:8333"

    def listening(self, host, port):
        return not run("bash", "-c", f": </dev/tcp/{host}/{port}", check=False).returncode

    def filer(self, method, path, body=None):
        """Reads or changes the bucket behind the back of S3. None is a failure."""
        try:
            request = urllib.request.Request(f"http://{self.cluster.address['bucket']}:8888/buckets/claims/{path}", body, {"Accept": "application/json"}, method=method)
            return urllib.request.build_opener(urllib.request.ProxyHandler({})).open(request, timeout=10).read()
        except OSError:
            return None

    def objects(self, folder):
        return sorted(entry["FullPath"].removeprefix("/buckets/claims/") for entry in json.loads(self.filer("GET", f"{folder}/?limit=100000".lstrip("/")))["Entries"] or [])

    def spawn(self, name, *argv):
        log = open(self.cluster.scratch / f"{name}.log", "ab")
        self.processes[name] = subprocess.Popen(self.cluster.on_host(name, self.places) + list(map(str, argv)), stdout=log, stderr=log, start_new_session=True)

    def send(self, name, number):
        pid = self.processes[name].pid
        os.kill(pid, signal.SIGSTOP)
        for each in [*map(int, open(f"/proc/{pid}/task/{pid}/children").read().split()), pid]:
            try:
                os.kill(each, number)
            except ProcessLookupError:
                pass


class Storage(Bucket):
    """A primary of PostgreSQL, its synchronous standby, and SeaweedFS, each on a host of the cluster's network. It fails over only when told to."""
    NAMES = ["database-1", "database-2", "bucket"]

    def __init__(self, cluster, places, python, disk=False):
        super().__init__(cluster, places, python)
        self.tools, (self.primary, self.standby, _) = Path(sorted(glob.glob("/usr/lib/postgresql/*/bin"))[-1]), self.NAMES
        self.folder = cluster.scratch / "memory/databases"
        self.folder.mkdir()
        self.disk = disk and Disk(self.folder)  # only now, or the bucket's namespace would keep it mounted
        run(*self.tool("initdb"), "-D", data := self.folder / self.primary, "-U", "postgres", "--no-locale", "--no-sync")
        (data / "pg_hba.conf").write_text("host all,replication all all trust\n")
        with open(data / "postgresql.conf", "a") as conf:
            conf.write("listen_addresses = '*'\nport = 5432\nunix_socket_directories = ''\nsynchronous_standby_names = 'walreceiver'\nwal_keep_size = 256MB\nwal_retrieve_retry_interval = 500ms\ndynamic_shared_memory_type = mmap\n")
        run("sync", "-f", self.folder), self.start(self.primary), self.clone()
        self.sql(self.primary, "CREATE ROLE sliceproof LOGIN IN ROLE pg_read_all_stats"), self.sql(self.primary, "CREATE DATABASE claims OWNER sliceproof")
        self.flags = ["--database", f"postgres://sliceproof@{','.join(cluster.address[n] for n in self.NAMES[:2])}/claims?sslmode=disable", "--blobs", self.url]

    def tool(self, name):
        return ["unshare", "--map-user=65534", "--map-group=65534", self.tools / name]  # it refuses to run as root

    def sql(self, name, statement, database="postgres"):
        return run(self.tools / "psql", "-XAtc", statement, f"host={self.cluster.address[name]} user=postgres dbname={database} connect_timeout=2", check=False).stdout.strip()

    def start(self, name):
        (self.folder / name / "postmaster.pid").unlink(missing_ok=True)
        self.spawn(name, *self.tool("postgres"), "-D", self.folder / name)
        wait_for(name, lambda: self.sql(name, "SELECT 1"))

    def kill(self, name):
        self.send(name, signal.SIGKILL), self.processes.pop(name).wait(), time.sleep(0.2)

    def copy(self, to, *flags):
        shutil.rmtree(to, ignore_errors=True)
        run(self.tools / "pg_basebackup", "-h", self.cluster.address[self.primary], "-U", "postgres", "-D", to, "-c", "fast", "--no-sync", *flags)

    def clone(self):
        """Makes the standby afresh."""
        if self.standby in self.processes:
            self.kill(self.standby)
        self.copy(self.folder / self.standby, "-R"), self.start(self.standby), self.in_step()

    def in_step(self):
        wait_for("the standby", lambda: self.sql(self.primary, "SELECT count(*) FROM pg_stat_replication WHERE sync_state = 'sync' AND state = 'streaming'") == "1")

    def promote(self):
        """The old primary is left as it is, and nothing commits until `clone`."""
        wait_for("a promotion", lambda: self.sql(self.standby, "SELECT NOT pg_is_in_recovery() OR pg_promote()") == "t")
        self.primary, self.standby = self.standby, self.primary

    def put_back(self, copy):
        """Both servers are lost, and come back from an old copy."""
        self.kill(self.primary), self.kill(self.standby), shutil.rmtree(self.folder / self.primary)
        run("cp", "-a", copy, self.folder / self.primary), self.start(self.primary), self.clone()

    def lose_power(self, rng):
        """Both servers at one instant. Either may lead afterwards."""
        fail_over = rng.random() < 0.5
        self.cluster.note("both databases lose their power" + ", and fail over" * fail_over)
        [self.send(name, signal.SIGSTOP) for name in self.NAMES[:2]], self.disk.cut_power()
        [self.kill(name) for name in self.NAMES[:2]], self.disk.restore_power(), self.start(self.standby)
        if fail_over:
            self.promote(), self.clone()
        else:
            self.start(self.primary), self.in_step()

    def disturb(self, rng):
        """Plays one fault that may lose nothing, and ends it."""
        cluster, seconds, gateways = self.cluster, rng.choice([0.3, 2, 6, 12]), self.cluster.named("gateway")
        if self.disk and rng.random() < 0.4:
            return self.lose_power(rng)
        kind, name = rng.choice([(k, n) for k in ("kill", "pause", "cut") for n in (self.primary, self.standby, "bucket") if (k, n) != ("kill", "bucket")]
                                + [(k + " and fail over", self.primary) for k in ("kill", "pause", "cut", "keep", "cancel commits")])
        cluster.note(kind, "primary" if name == self.primary else "standby" if name == self.standby else name, f"for {seconds} s")
        first, heal = kind.split()[0], lambda: None
        if first == "kill":
            self.kill(name)
            heal = lambda: self.start(name)
        elif first == "pause":
            self.send(name, signal.SIGSTOP)
            heal = lambda: self.send(name, signal.SIGCONT)
        elif first == "cut":
            heal = cluster.cut([name], [n for n in rng.sample(gateways, rng.randint(1, len(gateways))) + self.NAMES[:2] if n != name])
        elif first == "cancel":
            heal = cluster.cut([name], [self.standby])
            for _ in range(20):
                time.sleep(0.1), self.sql(name, "SELECT pg_cancel_backend(pid) FROM pg_stat_activity WHERE wait_event = 'SyncRep'")
        if kind.endswith("fail over"):
            time.sleep(seconds / 2), self.promote(), heal(), time.sleep(seconds / 2), self.clone()  # the deposed primary runs on for a while
        else:
            time.sleep(seconds), heal(), self.in_step()
