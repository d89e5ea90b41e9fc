"""What a site installs: the systemd unit, the AppArmor profile and the ready health commands."""

import http.server
import json
import re
import subprocess
import threading
import time

import pytest

from harness import BUILD, FERRY, Trial
from harness.kernel import denying

SHARE = BUILD / "share/ferry"
DISK = BUILD / "lib/ferry/health/ferry-health-disk"
RECLAIM = BUILD / "lib/ferry/health/ferry-health-reclaim"
HEALTHY, DRAIN, CANNOT_CHECK = 0, 1, 126

GCP = "/computeMetadata/v1/instance/"
AZURE_EVENTS = "/metadata/scheduledevents"


def azure_events(*events):
    return json.dumps({"DocumentIncarnation": 2, "Events": [
        {"EventId": "1", "EventType": kind, "Resources": [name]} for kind, name in events]}, indent=1)


# For each cloud: the header that it demands, its pages on a quiet day, and its notice.
CLOUDS = {
    "aws": (("X-aws-ec2-metadata-token", "token"), {},
            {"/latest/meta-data/spot/instance-action": '{"action": "stop", "time": "soon"}'}),
    "gcp": (("Metadata-Flavor", "Google"),
            {GCP + "preempted": "FALSE", GCP + "maintenance-event": "MIGRATE_ON_HOST_MAINTENANCE"},
            {GCP + "preempted": "TRUE"}),
    "azure": (("Metadata", "true"),
              {"/metadata/instance/compute/name": "vm1",
               AZURE_EVENTS: azure_events(("Freeze", "vm1"), ("Preempt", "vm10"))},
              {AZURE_EVENTS: azure_events(("Freeze", "vm2"), ("Preempt", "vm1"))})}


class MetadataHandler(http.server.BaseHTTPRequestHandler):
    def reply(self, status, text):
        self.send_response(status)
        self.end_headers()
        self.wfile.write(text.encode())

    def do_PUT(self):
        self.reply(200 if self.headers["X-aws-ec2-metadata-token-ttl-seconds"] else 400, "token")

    def do_GET(self):
        name, value = self.server.header
        if self.path.startswith(self.server.held_paths):
            self.rfile.read()  # until the caller gives up
            return
        page = self.server.pages.get(self.path.partition("?")[0])
        self.reply(401 if self.headers[name] != value else 200 if page else 404, page or "absent")

    def log_message(self, *_):
        pass


class MetadataService(http.server.HTTPServer):
    held_paths = ()

    def __init__(self, cloud):
        super().__init__(("127.0.0.1", 0), MetadataHandler)
        self.header, quiet, self._notice = CLOUDS[cloud]
        self.pages = dict(quiet)
        self.url = f"http://127.0.0.1:{self.server_port}"
        threading.Thread(target=self.serve_forever, args=[0.05], daemon=True).start()

    def post_notice(self):
        self.pages.update(self._notice)

    def __exit__(self, *_):
        self.shutdown()
        self.server_close()


@pytest.mark.parametrize("cloud", CLOUDS)
def test_only_a_reclaim_notice_for_this_machine_asks_for_a_drain(ferry, cloud):
    with MetadataService(cloud) as service:
        assert ferry.execute(RECLAIM, cloud, service.url).status == HEALTHY
        service.post_notice()
        assert ferry.execute(RECLAIM, cloud, service.url).status == DRAIN
        service.header = ("Refuses", "all")
        assert ferry.execute(RECLAIM, cloud, service.url).status == CANNOT_CHECK
    assert ferry.execute(RECLAIM, cloud, service.url).status == CANNOT_CHECK


def test_azures_slow_first_answer_is_explained_and_drains_nothing(ferry):
    with MetadataService("azure") as service:
        service.held_paths = (AZURE_EVENTS,)
        first = ferry.execute(RECLAIM, "azure", service.url)
        assert first.status == CANNOT_CHECK and "switches a machine's events on" in first.stdout and "curl" not in first.stdout
        service.held_paths = ()
        service.post_notice()
        assert ferry.execute(RECLAIM, "azure", service.url).status == DRAIN


AWS = "/latest/meta-data/"
AWS_EVENTS = AWS + "events/maintenance/scheduled"
AWS_REBALANCE = AWS + "events/recommendations/rebalance"


def in_seconds(seconds, layout):
    return time.strftime(layout, time.gmtime(time.time() + seconds))


def aws_events(*events):
    return json.dumps([{"NotBefore": in_seconds(seconds, "%d %b %Y %H:%M:%S GMT"), "Code": code,
                        "Description": "scheduled *", "State": state} for code, state, seconds in events], indent=2)


def azure_event(**fields):
    return json.dumps({"Events": [{"EventType": "Reboot", "Resources": ["vm0", "vm1"], **fields}]})


def announced(ferry, cloud, pages):
    """The script's status, and the earliest deadline that it prints."""
    with MetadataService(cloud) as service:
        service.pages.update(pages)
        result = ferry.execute(RECLAIM, cloud, service.url)
    return result.status, min(map(int, re.findall(r"^ferry-deadline: (\d+)$", result.stdout, re.M)), default=None)


@pytest.mark.parametrize("cloud, path, page", [
    ("aws", AWS + "spot/instance-action",
     lambda: json.dumps({"action": "terminate", "time": in_seconds(900, "%Y-%m-%dT%H:%M:%SZ")})),
    ("aws", AWS_EVENTS, lambda: aws_events(("system-reboot", "canceled", 5), ("instance-stop", "active", 900),
                                           ("instance-retirement", "active", 90000))),
    ("azure", AZURE_EVENTS, lambda: azure_event(NotBefore=in_seconds(900, "%a, %d %b %Y %H:%M:%S GMT"))),
], ids=["spot", "aws-event", "azure"])
def test_the_time_that_a_cloud_announces_is_passed_on(ferry, cloud, path, page):
    began = time.time()
    status, seconds = announced(ferry, cloud, {path: page()})
    assert status == DRAIN
    assert 897 - (time.time() - began) <= seconds < 900


def test_notices_without_a_time_ahead(ferry):
    assert announced(ferry, "aws", {AWS_REBALANCE: '{"noticeTime": "2020-10-27T08:22:00Z"}'}) == (DRAIN, 120)
    assert announced(ferry, "aws", {AWS_EVENTS: aws_events(("system-reboot", "active", -60))}) == (DRAIN, 0)
    assert announced(ferry, "aws", {AWS_EVENTS: aws_events(("system-reboot", "completed", -60))}) == (HEALTHY, None)
    assert announced(ferry, "aws", {AWS_EVENTS: "[]"}) == (HEALTHY, None)
    assert announced(ferry, "aws", CLOUDS["aws"][2]) == (DRAIN, None)
    assert announced(ferry, "azure", {AZURE_EVENTS: azure_event(EventStatus="Started", NotBefore="")}) == (DRAIN, 0)


def test_an_empty_url_is_not_taken_for_the_default(ferry):
    """The only curl on the path is a stand-in, so nothing is sent even if this test fails."""
    curl = ferry.directory / "curl"
    curl.write_text("#!/bin/sh\n: >called\n")
    curl.chmod(0o755)
    for url in [], [""]:
        result = ferry.execute("env", f"PATH={ferry.directory}", RECLAIM, "aws", *url)
        assert (result.status, result.stdout) == (CANNOT_CHECK, "the URL of the metadata service is empty\n")
    assert not (ferry.directory / "called").exists()


def test_a_reclaim_notice_drains_its_node(ferry):
    with MetadataService("gcp") as quiet, MetadataService("gcp") as reclaiming:
        script = ferry.directory / "health"
        script.write_text(f'#!/bin/sh\nurl={quiet.url}; [ "$FERRY_NODE" = local1 ] && '
                          f"url={reclaiming.url}\nferry-health-disk . && ferry-health-reclaim gcp $url\n")
        script.chmod(0o755)
        trial = Trial(ferry, "-n 4 --local 3 --spares 1 --health-command ./health --health-period 0.3")
        reclaiming.post_notice()
        trial.job.wait_for(lambda: "local1 is drained" in trial.job.stderr, "the drain")
        assert "(health command: Google Cloud preempts this machine)" in trial.job.stderr
        assert trial.placement() == ["local0", "local0", "local2", "local2"]
        trial.finish()


@pytest.mark.parametrize("error, status", [
    ("EIO", DRAIN), ("EROFS", DRAIN), ("ENOSPC", CANNOT_CHECK), ("EDQUOT", CANNOT_CHECK)])
def test_only_a_disks_failure_asks_for_a_drain(ferry, error, status):
    assert ferry.execute(DISK, ".").status == HEALTHY
    assert ferry.execute(*denying("fsync", error), DISK, "absent", ".").status == status
    assert not list(ferry.directory.glob(".ferry-health*"))


@pytest.mark.parametrize("verdict, status", [
    (0, HEALTHY), (64, HEALTHY), (8, DRAIN), (2, CANNOT_CHECK), (127, CANNOT_CHECK)])
def test_only_smarts_prediction_asks_for_a_drain(ferry, verdict, status):
    fake = ferry.directory / "smartctl"
    fake.write_text(f"#!/bin/sh\nexit {verdict}\n")
    fake.chmod(0o755)
    assert ferry.execute("env", f"PATH={ferry.directory}", DISK, "/dev/sda").status == status


def test_systemd_accepts_the_unit(ferry):
    unit = ferry.root / "ferry-agent@someone.service"
    text = (SHARE / "ferry-agent@.service").read_text()
    unit.write_text(text.replace("ExecStart=ferry ", f"ExecStart={FERRY} "))
    verdict = subprocess.run(["systemd-analyze", "verify", unit], text=True, capture_output=True)
    assert verdict.returncode == 0 and "ferry" not in verdict.stderr, verdict.stderr


def test_apparmor_compiles_the_profile():
    """A parser before version 4 does not know the rule on user namespaces, and checks the rest."""
    parser = "/sbin/apparmor_parser"
    text = (SHARE / "ferry-keeper.apparmor").read_text()
    version = subprocess.check_output([parser, "--version"], text=True)
    if int(re.search(r"version (\d+)", version)[1]) < 4:
        text = text.replace("abi/4.0", "abi/3.0").replace("  userns,\n", "")
    subprocess.run([parser, "--skip-kernel-load", "--skip-cache"], input=text, text=True, check=True)
