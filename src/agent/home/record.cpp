#include "agent/home/record.h"

#include <fcntl.h>
#include <fmt/ranges.h>
#include <sys/stat.h>
#include <unistd.h>

#include <algorithm>

#include "agent/contact.h"
#include "agent/former_machines.h"
#include "base/directories.h"
#include "base/fd.h"
#include "base/json.h"
#include "base/log.h"
#include "base/text.h"
#include "base/timeouts/home.h"
#include "image/files/sync.h"
#include "image/local/unused_disks.h"
#include "protocol/ledger/entries.h"

namespace ferry::protocol {

NLOHMANN_JSON_SERIALIZE_ENUM(Launcher, {{Launcher::none, "none"},
                                        {Launcher::stand_in, "local"},
                                        {Launcher::ssh, "ssh"},
                                        {Launcher::slurm, "slurm"}})

}  // namespace ferry::protocol

namespace ferry::agent::home {
namespace {

constexpr int record_format = 1;

std::string records_directory() {
  return ferry_home() + "/returns";
}

std::string outdated_path(JobId job) {
  return fmt::format("{}/{}.outdated", records_directory(), format_job_id(job));
}

Result<> write_durably(const std::string& path, const std::string& text) {
  FERRY_TRY(make_private_directories(records_directory()));
  FERRY_TRY(replace_file(path, text));
  return image::sync_files({path, records_directory()});
}

Result<> update_record(const Record& record, NodeId writer) {
  const std::string path =
      fmt::format("{}/{}.{}.json", records_directory(), format_job_id(record.job),
                  writer == launcher_node ? "launcher" : std::to_string(writer));
  if (record.holders.empty()) {
    unlink(path.c_str());
    return {};
  }
  return write_durably(path, to_text(record));
}

// Checks the owner, because the record names commands to run.
Result<Record> read_record(const std::string& path) {
  const Fd file = FERRY_TRY(open_file(path, O_RDONLY | O_NONBLOCK));
  struct stat status{};
  if (fstat(file.get(), &status) != 0 || status.st_uid != geteuid())
    return fail("{} belongs to another user", path);
  Result<Record> record = parse_record(FERRY_TRY(read_to_end(file.get())));
  if (record) return record;
  return fail("cannot use {}: {}; remove it, and name the job's nodes with --host", path,
              record.error().message);
}

Result<> check_records(const protocol::JobSpec& spec) {
  for (const Result<Record>& record : read_records()) {
    if (!record || record->agents.allocation != spec.agents.allocation) continue;
    const std::string names = read_file(outdated_path(record->job)).value_or("");
    for (const std::string_view name : split(names, "\n")) {
      const auto node = std::ranges::find(spec.nodes, name, &protocol::NodeSpec::name);
      if (node == spec.nodes.end() || spec.first_ranks_on(node - spec.nodes.begin()).empty())
        continue;
      return fail(
          "{0} did not answer when job {1} ended, so its local files may be outdated; `ferry "
          "recover "
          "--job {2}` brings them up to date, also on an empty disk",
          name, record->name, format_job_id(record->job));
    }
  }
  return {};
}

}  // namespace

std::vector<std::string> directories_of(const protocol::JobSpec& spec) {
  std::vector<std::string> directories = spec.declared.local;
  for (const protocol::Part& part : spec.parts) directories.push_back(part.working_directory);
  return directories;
}

std::string to_text(const Record& record) {
  Json nodes = Json::array();
  for (const protocol::NodeSpec& node : record.nodes) {
    nodes.push_back({{"name", node.name},
                     {"host", node.address.host},
                     {"ip", node.address.ip_at_launch},
                     {"port", node.address.port},
                     {"user", node.user}});
    if (!node.former.empty()) nodes.back()["former"] = node.former;
  }
  const protocol::AgentOptions& agents = record.agents;
  return to_line({{"format", record_format},
                  {"id", format_job_id(record.job)},
                  {"job", record.name},
                  {"launcher", agents.launcher},
                  {"agent_prefix", agents.prefix},
                  {"log_directory", agents.log_directory},
                  {"ssh", agents.ssh},
                  {"key_file", agents.key_file},
                  {"allocation", agents.allocation},
                  {"nodes", nodes},
                  {"holders", record.holders},
                  {"directories", record.directories}});
}

Result<Record> parse_record(std::string_view text) try {
  const Json json = Json::parse(text);
  if (json.at("format") != record_format) {
    return fail("it has format {}, and this ferry reads format {}", json.at("format").dump(),
                record_format);
  }
  const auto job = parse_number<JobId>(json.at("id").get<std::string>(), 16);
  if (!job) return fail("its job's id is malformed");
  Record record{.job = *job,
                .name = json.at("job"),
                .agents = {.launcher = json.at("launcher"),
                           .prefix = json.at("agent_prefix"),
                           .log_directory = json.at("log_directory"),
                           .ssh = json.at("ssh"),
                           .allocation = json.at("allocation"),
                           .key_file = json.at("key_file")},
                .holders = json.at("holders"),
                .directories = json.at("directories")};
  for (const Json& node : json.at("nodes")) {
    const auto port = parse_number<std::uint16_t>(node.at("port").dump());
    if (!port) return fail("a node's port is out of range");
    record.nodes.push_back({.name = node.at("name"),
                            .address = {node.at("host"), *port, node.at("ip")},
                            .user = node.at("user")});
    if (node.contains("former")) node.at("former").get_to(record.nodes.back().former);
  }
  if (std::ranges::any_of(record.holders, [&](NodeId node) { return node >= record.nodes.size(); }))
    return fail("it names a node that the job does not have");
  return record;
} catch (const Json::exception& error) {
  return fail("{}", error.what());
}

std::vector<Result<Record>> read_records() {
  std::vector<Result<Record>> records;
  std::error_code no_directory;
  for (const auto& entry : std::filesystem::directory_iterator(records_directory(), no_directory)) {
    if (entry.path().extension() == ".json") records.push_back(read_record(entry.path()));
  }
  return records;
}

Result<> close_records(JobId job, const protocol::home::Verdict& verdict) {
  if (verdict.keeps_store)
    return write_durably(outdated_path(job),
                         fmt::format("{}\n", fmt::join(verdict.outdated_nodes, "\n")));
  std::error_code no_directory;
  for (const auto& entry : std::filesystem::directory_iterator(records_directory(), no_directory)) {
    if (entry.path().filename().string().starts_with(format_job_id(job)))
      unlink(entry.path().c_str());
  }
  return {};
}

// A file server that hangs must not cost the job.
Result<> check_up_to_date(const protocol::JobSpec& spec) {
  const auto outcome = std::make_shared<Result<>>();
  const bool has_answered = image::local::works_in_time([spec, outcome] {
    *outcome = check_records(spec);
    return true;
  });
  return has_answered ? *outcome : Result<>();
}

RecordKeeper::RecordKeeper(net::Loop& loop, const protocol::JobSpec& spec, NodeId writer)
    : loop_(loop),
      record_{spec.id, spec.name, spec.nodes, spec.agents},
      writer_(writer),
      deadline_(loop) {}

net::Worker& RecordKeeper::worker() {
  return worker_ ? *worker_ : worker_.emplace(loop_);
}

void RecordKeeper::note_holders(std::vector<NodeId> holders, std::vector<std::string> directories) {
  if (holders == record_.holders && (holders.empty() || directories == record_.directories)) return;
  record_.directories = std::move(directories);
  record_.holders = std::move(holders);
  write();
}

void RecordKeeper::note_nodes(const std::vector<protocol::NodeSpec>& nodes) {
  if (protocol::ledger::take_later_machines(nodes, record_.nodes) && !record_.holders.empty())
    write();
}

void RecordKeeper::write() {
  worker().run([record = record_, writer = writer_] { return update_record(record, writer); },
               [](const Result<>& updated) {
                 if (updated) return;
                 log_warning("files: `ferry recover` would need --host: {}",
                             updated.error().message);
               });
}

void RecordKeeper::close(const protocol::home::Verdict& verdict, const net::Task& done) {
  deadline_.after(timeouts::home_record_removal, [this, done] {
    worker_.reset();
    done();
  });
  worker().run([job = record_.job, verdict] { return close_records(job, verdict); },
               [this, done](const Result<>& closed) {
                 if (!closed) say("{}", closed.error().message);
                 deadline_.cancel();
                 done();
               });
}

}  // namespace ferry::agent::home
