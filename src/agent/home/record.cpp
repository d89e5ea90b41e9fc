#include "agent/home/record.h"

#include <fcntl.h>
#include <sys/stat.h>
#include <unistd.h>

#include <algorithm>
#include <set>

#include "agent/contact.h"
#include "agent/former_machines.h"
#include "base/directories.h"
#include "base/fd.h"
#include "base/json.h"
#include "base/text.h"
#include "image/files/sync.h"

namespace ferry::protocol {

NLOHMANN_JSON_SERIALIZE_ENUM(Launcher, {{Launcher::none, "none"},
                                        {Launcher::stand_in, "local"},
                                        {Launcher::ssh, "ssh"},
                                        {Launcher::slurm, "slurm"}})

}  // namespace ferry::protocol

namespace ferry::agent::home {
namespace {

constexpr int record_format = 1;

}  // namespace

std::string records_directory() {
  return ferry_home() + "/returns";
}

std::string record_path(JobId job, std::string writer, std::string_view extension) {
  std::ranges::replace(writer, '/', '_');
  return fmt::format("{}/{}.{}{}", records_directory(), format_job_id(job), writer, extension);
}

Result<> write_record(const Record& record, const std::string& writer) {
  const std::string path = record_path(record.job, writer, record_extension);
  FERRY_TRY(make_private_directories(records_directory()));
  FERRY_TRY(replace_file(path, to_text(record)));
  return image::sync_files({path, records_directory()});
}

// The owner matters, because a record names commands to run, and a log names stores to remove.
Result<std::string> read_own_file(const std::string& path) {
  const Fd file = FERRY_TRY(open_file(path, O_RDONLY | O_NONBLOCK));
  struct stat status{};
  if (fstat(file.get(), &status) != 0 || status.st_uid != geteuid())
    return fail("{} belongs to another user", path);
  return read_to_end(file.get());
}

Result<Record> read_record(const std::string& path) {
  Result<Record> record = parse_record(FERRY_TRY(read_own_file(path)));
  if (record) return record;
  return fail("cannot use {}: {}; remove it, and name the job's nodes with --host", path,
              record.error().message);
}

std::vector<std::string> directories_of(const protocol::JobSpec& spec) {
  std::vector<std::string> directories = spec.declared.local;
  for (const protocol::Part& part : spec.parts) directories.push_back(part.working_directory);
  return directories;
}

Record record_of(const protocol::JobSpec& spec) {
  const std::set first_nodes(spec.first_nodes.begin(), spec.first_nodes.end());
  return {spec.id,
          spec.name,
          spec.nodes,
          spec.agents,
          {},
          directories_of(spec),
          spec.auto_drain_config.health_command,
          spec.parts.empty() ? "" : spec.parts.front().working_directory,
          {first_nodes.begin(), first_nodes.end()}};
}

bool is_rerun(const protocol::JobSpec& spec, const Record& record) {
  return record.name == spec.name &&
         record.working_directory == spec.parts.front().working_directory;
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
                  {"directories", record.directories},
                  {"health_command", record.health_command},
                  {"working_directory", record.working_directory},
                  {"first_nodes", record.first_nodes}});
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
                .directories = json.at("directories"),
                .health_command = json.value("health_command", ""),
                .working_directory = json.value("working_directory", ""),
                .first_nodes = json.value("first_nodes", std::vector<NodeId>())};
  for (const Json& node : json.at("nodes")) {
    const auto port = parse_number<std::uint16_t>(node.at("port").dump());
    if (!port) return fail("a node's port is out of range");
    record.nodes.push_back({.name = node.at("name"),
                            .address = {node.at("host"), *port, node.at("ip")},
                            .user = node.at("user")});
    if (node.contains("former")) node.at("former").get_to(record.nodes.back().former);
  }
  const auto is_unknown = [&](NodeId node) { return node >= record.nodes.size(); };
  if (std::ranges::any_of(record.holders, is_unknown) ||
      std::ranges::any_of(record.first_nodes, is_unknown))
    return fail("it names a node that the job does not have");
  return record;
} catch (const Json::exception& error) {
  return fail("{}", error.what());
}

}  // namespace ferry::agent::home
