#include "agent/local_scope.h"

#include <filesystem>
#include <set>

#include "agent/contact.h"
#include "agent/hosting/rank_variables.h"
#include "agent/hosting/scratch_directories.h"
#include "agent/memory/node_memory.h"
#include "image/local/credentials.h"
#include "image/local/paths.h"

namespace ferry::agent {
namespace {

std::vector<std::string>& own_files() {
  static std::vector<std::string> paths;
  return paths;
}

std::string absolute(const std::string& path) {
  std::error_code unknown;  // gives an empty path, which stands for none
  return std::filesystem::absolute(path, unknown);
}

std::string path_in_variable(const protocol::Part& part, std::string_view prefix) {
  for (const std::string& entry : part.environment) {
    if (entry.starts_with(prefix) && entry[prefix.size()] == '/')
      return entry.substr(prefix.size());
  }
  return "";
}

void add_home(const std::string& home, image::local::Scope& scope) {
  if (home.starts_with('/') && home != scope.home_directory) scope.other_homes.push_back(home);
}

// As in SCRATCH=/scratch/17, or --output=/scratch/17/log.
void add_known_paths(const std::vector<std::string>& texts, image::local::Scope& scope) {
  for (const std::string& text : texts) {
    const std::string value = text.starts_with('/') ? text : text.substr(text.find('=') + 1);
    if (value.starts_with('/'))
      scope.known_paths.insert(std::filesystem::path(value).lexically_normal());
  }
}

// The group's files move as one, in the scope of any of its ranks.
void add_other_programs(const protocol::JobSpec& spec, Rank rank, image::local::Scope& scope) {
  if (spec.parts.size() == 1) return;
  std::set<const protocol::Part*> parts;
  for (const Rank other : spec.first_ranks_on(spec.first_nodes[rank]))
    parts.insert(&spec.part_of(other));
  parts.erase(&spec.part_of(rank));
  for (const protocol::Part* part : parts) {
    for (const std::string& path : {part->working_directory, path_in_variable(*part, "TMPDIR=")}) {
      if (!path.empty()) scope.other_directories.push_back(path);
    }
    add_home(path_in_variable(*part, "HOME="), scope);
    std::ranges::move(
        image::local::credentials_named_in(part->environment, part->working_directory),
        std::back_inserter(scope.named_credentials));
  }
}

}  // namespace

void keep_on_this_host(const std::string& path) {
  own_files().push_back(absolute(path));
}

image::local::Scope local_scope(const Context& context, Rank rank, Duration started,
                                const AcceptedLosses& accepted) {
  const protocol::JobSpec& spec = context.spec;
  const protocol::Part part = part_on_this_node(spec, rank);
  image::local::Scope scope{.job = spec.id,
                            .job_name = spec.name,
                            .group = rank,
                            .node = spec.nodes[context.self].name,
                            .started = started,
                            .working_directory = part.working_directory,
                            .temporary_directory = path_in_variable(part, "TMPDIR="),
                            .home_directory = path_in_variable(part, "HOME="),
                            .named_credentials = image::local::credentials_named_in(
                                part.environment, part.working_directory),
                            .own_paths = own_files(),
                            .declared = spec.declared,
                            .accepted = accepted,
                            .free_memory = memory_gauge(context),
                            .remounts = context.mount_watch.remounts()};
  add_known_paths(part.environment, scope);
  add_known_paths(spec.program_of(rank).arguments, scope);
  if (scope.temporary_directory.empty()) scope.temporary_directory = tmpdir_of_node();
  add_other_programs(spec, rank, scope);
  if (const char* home = std::getenv("HOME")) add_home(home, scope);
  if (geteuid() == 0) scope.system_changes = context.changes_of(rank);
  scope.is_first_node = context.is_first_node_of(rank);
  if (const std::string home = absolute(ferry_home());
      !image::local::is_within(part.working_directory, home))
    scope.own_paths.push_back(home);
  return scope;
}

}  // namespace ferry::agent
