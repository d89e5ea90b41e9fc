#include "cli/launch_line/mpirun_values.h"

#include "base/hostlist.h"
#include "base/text.h"
#include "cli/launch_line/handlers.h"

namespace ferry::cli {
namespace {

using Fields = std::span<const std::string_view>;

Result<CpuLevel> parse_level(std::string_view name, std::string_view other_names) {
  static const std::map<std::string_view, CpuLevel> levels{
      {"hwthread", CpuLevel::thread},  {"thread", CpuLevel::thread},    {"core", CpuLevel::core},
      {"l1cache", CpuLevel::core},     {"l2cache", CpuLevel::l2_cache}, {"numa", CpuLevel::numa},
      {"l3cache", CpuLevel::l3_cache}, {"socket", CpuLevel::socket},    {"node", CpuLevel::node},
      {"package", CpuLevel::socket},   {"board", CpuLevel::node},       {"slot", CpuLevel::node},
      {"machine", CpuLevel::node}};
  if (levels.contains(name)) return levels.at(name);
  return fail("write hwthread, core, l2cache, l3cache, numa, socket, {}", other_names);
}

// Hydra's "core:4".
Result<> read_object_count(std::string_view text, CpuLevel level, LaunchLine& line) {
  line.origins.insert(Origin::hydra);
  const std::uint32_t count = FERRY_TRY(parse_count(text));
  std::optional<std::uint32_t>& units = line.binding().units_per_rank;
  if (count == 1) return {};
  if (level > CpuLevel::core || units.value_or(count) != count) {
    return fail("ferry counts only a rank's cores or threads; write -bind-to core:N");
  }
  units = count;
  return {};
}

Result<> read_map_modifier(std::string_view modifier, LaunchLine& line) {
  if (modifier.starts_with("pe=")) {
    line.binding().units_per_rank = FERRY_TRY(parse_count(modifier.substr(3)));
  } else if (modifier == "oversubscribe" || modifier == "nooversubscribe") {
    line.job.oversubscribe = modifier == "oversubscribe";
  } else if (modifier == "hwtcpus" || modifier == "corecpus") {
    line.binding().unit = modifier == "hwtcpus" ? CpuLevel::thread : CpuLevel::core;
  } else if (modifier == "span") {
    return fail("ferry lacks span; write ppr:N:socket or the like, for N ranks on each");
  } else {
    return fail("write PE=N, oversubscribe or hwtcpus after the colon, not {}", modifier);
  }
  return {};
}

// Takes "ppr" and its number off the fields.
Result<std::optional<std::uint32_t>> read_ranks_per_object(Fields& fields) {
  if (fields.front() != "ppr") return std::nullopt;
  if (fields.size() < 3) return fail("write ppr:N:OBJECT, as in ppr:4:socket");
  const std::uint32_t count = FERRY_TRY(parse_count(fields[1]));
  fields = fields.subspan(2);
  return count;
}

// As in "0+2,4-7" under Hydra, and in "0,2:4-7" under Cray's mpiexec.
Result<> read_cpu_lists(std::string_view text, std::string_view between_ranks, LaunchLine& line) {
  line.origins.insert(Origin::hydra);
  std::vector<protocol::CpuList> lists;
  for (const std::string_view piece : split(text, between_ranks)) {
    std::string numbers(piece);
    std::ranges::replace(numbers, '+', ',');
    lists.push_back({FERRY_TRY(expand_ranges(numbers))});
  }
  return bind_to_lists(line.binding(), std::move(lists));
}

std::vector<std::string_view> fields_of(std::string_view value) {
  std::vector<std::string_view> fields = split(value, ":,");
  if (fields.empty()) fields.emplace_back();
  return fields;
}

}  // namespace

Result<> read_map_by(const Given& given) {
  LaunchLine& line = given.line;
  const std::string value = lower_case(given.value);
  if (constexpr std::string_view prefix = "rankfile:file="; value.starts_with(prefix)) {
    line.job.rank_file = given.value.substr(prefix.size());
    return {};
  }
  if (value.starts_with(':')) {  // the usual mapping, with modifiers
    line.origins.insert(Origin::open_mpi);
    for (const std::string_view field : split(value, ":,"))
      FERRY_TRY(read_map_modifier(field, line));
    return {};
  }
  const std::vector<std::string_view> all_fields = fields_of(value);
  Fields fields = all_fields;
  const std::optional<std::uint32_t> each = FERRY_TRY(read_ranks_per_object(fields));
  const CpuLevel level =
      FERRY_TRY(parse_level(fields.front(), "slot, node or ppr:N:OBJECT, or give --rankfile"));
  MappingOptions& mapping = line.mapping();
  mapping.binding.map_by = level;
  mapping.binding.ranks_per_object = level == CpuLevel::node ? std::nullopt : each;
  if (each && level == CpuLevel::node) mapping.ranks_per_node = each;
  mapping.maps_cyclically = !each && fields.front() == "node";
  mapping.distribution = mapping.maps_cyclically ? Distribution::even : Distribution::by_slot;
  if (fields.size() == 2 && parse_number<int>(fields[1])) {
    return read_object_count(fields[1], level, line);
  }
  if (each || level == CpuLevel::node || fields.size() > 1) line.origins.insert(Origin::open_mpi);
  for (const std::string_view field : fields.subspan(1)) FERRY_TRY(read_map_modifier(field, line));
  return {};
}

Result<> read_rank_by(const Given& given) {
  const std::string value = lower_case(given.value);
  MappingOptions& mapping = given.line.mapping();
  const CpuLevel level =
      value == "fill" ? CpuLevel::core : FERRY_TRY(parse_level(value, "slot, node or fill"));
  mapping.ranks_cyclically = value == "node";
  mapping.binding.ranks_as_mapped = level == CpuLevel::node;
  mapping.binding.rank_by = level == CpuLevel::node ? std::nullopt : std::optional(level);
  return {};
}

Result<> read_bind_to(const Given& given) {
  const std::string value = lower_case(given.value);
  if (value.starts_with("user:")) return read_cpu_lists(value.substr(5), ",", given.line);
  const std::vector<std::string_view> fields = fields_of(value);
  if (fields.front() == "none") {
    bind_to(given.line.binding(), std::nullopt);
    return {};
  }
  const CpuLevel level = FERRY_TRY(parse_level(fields.front(), "none or user:CPU,CPU,..."));
  bind_to(given.line.binding(), level);
  for (const std::string_view field : Fields(fields).subspan(1)) {
    // Ranks that do not fit run unbound, and ferry says so.
    if (field == "overload-allowed" || field == "if-supported") continue;
    FERRY_TRY(read_object_count(field, level, given.line));
  }
  return {};
}

Result<> read_cray_cpu_bind(const Given& given) {
  std::string value = lower_case(given.value);
  if (constexpr std::string_view verbose = "verbose"; value.starts_with(verbose)) {
    given.line.binding().report = true;
    if (value == verbose) return {};
    value.erase(0, verbose.size() + 1);
  }
  if (value.starts_with("list:")) return read_cpu_lists(value.substr(5), ":", given.line);
  if (value == "depth" || value == "cores") value = "core";
  if (value == "none" || parse_level(value, "")) return read_bind_to({given.line, "", value});
  return fail("write depth, core, thread, numa, socket, none or list:CPUS:CPUS:...");
}

}  // namespace ferry::cli
