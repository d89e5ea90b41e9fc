#include "cli/launch_line/handlers.h"

#include "base/text.h"

namespace ferry::cli {

Result<> accept(const Given& /*given*/) {
  return {};
}

Handler ignore(const char* reason) {
  return [reason](const Given& given) -> Result<> {
    given.line.ignored[reason].insert(given.name);
    return {};
  };
}

Handler refuse(const char* advice) {
  return [advice](const Given&) -> Result<> { return fail("ferry lacks this; {}", advice); };
}

Handler rename_to(const char* own_name) {
  return set([own_name](LaunchLine& line, const std::string& value) {
    line.own_words.insert(line.own_words.end(), {own_name, value});
  });
}

Result<std::uint32_t> parse_count(std::string_view text) {
  const auto count = parse_number<std::uint32_t>(text);
  if (count > 0 && *count <= ranks_max) return *count;
  return fail("write a number from 1 to {}, not {}", ranks_max, text);
}

std::string lower_case(std::string text) {
  for (char& letter : text) letter = static_cast<char>(std::tolower(letter & 0xff));
  return text;
}

bool is_overruled(const Given& given, bool is_repeated) {
  if (!is_repeated || given.line.job.dialect != Dialect::open_mpi_5) return false;
  given.line.ignored["Open MPI 5 takes the first of two"].insert(given.name + " " + given.value);
  return true;
}

Result<> set_ranks(const Given& given) {
  const std::uint32_t ranks = FERRY_TRY(parse_count(given.value));
  if (!is_overruled(given, given.line.part().ranks.has_value())) given.line.part().ranks = ranks;
  return {};
}

Result<> set_ranks_per_node(const Given& given) {
  given.line.mapping().ranks_per_node = FERRY_TRY(parse_count(given.value));
  return {};
}

Result<> set_units_per_rank(const Given& given) {
  given.line.binding().units_per_rank = FERRY_TRY(parse_count(given.value));
  return {};
}

Result<> set_host_file(const Given& given) {
  given.line.part().host_file = given.value;
  given.line.part().is_machine_file = given.name.ends_with("machinefile");
  return {};
}

Result<> add_hosts(const Given& given) {
  given.line.part().host_lists.push_back(given.value);
  return {};
}

Result<> set_working_directory(const Given& given) {
  std::string& directory = given.line.part().working_directory;
  if (!is_overruled(given, !directory.empty())) directory = given.value;
  return {};
}

Result<> allow_oversubscription(const Given& given) {
  given.line.job.oversubscribe = true;
  return {};
}

Result<> show_map(const Given& given) {
  given.line.shows_map = true;
  return {};
}

Handler label_lines(protocol::LineLabel label) {
  return set([label](LaunchLine& line, const std::string&) { line.job.label = label; });
}

void bind_to(BindingOptions& binding, std::optional<CpuLevel> level) {
  binding.kind = level ? protocol::Binding::Kind::by_level : protocol::Binding::Kind::none;
  binding.bind_to = level;
  binding.lists.clear();
}

Result<> bind_to_lists(BindingOptions& binding, std::vector<protocol::CpuList> lists) {
  if (lists.empty()) return fail("write at least one CPU after the colon");
  binding.kind = protocol::Binding::Kind::cpu_lists;
  binding.lists = std::move(lists);
  return {};
}

}  // namespace ferry::cli
