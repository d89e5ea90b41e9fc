#include <sched.h>

#include "base/gpu_binding.h"
#include "base/text.h"
#include "base/text_file.h"
#include "cli/launch_line/handlers.h"
#include "cli/launch_line/step_files.h"
#include "cli/launch_line/tables.h"
#include "scheduler/allocation.h"

namespace ferry::cli {
namespace {

using Text = const std::string&;

Result<> read_node_count(const Given& given) {
  const std::vector<std::string_view> bounds = split(given.value, "-");
  if (bounds.empty() || bounds.size() > 2) return fail("write a number, or a range such as 2-4");
  const std::uint32_t least = FERRY_TRY(parse_count(bounds.front()));
  given.line.part().node_count = {least, std::max(least, FERRY_TRY(parse_count(bounds.back())))};
  return {};
}

Result<> skip_nodes(const Given& given) {
  if (given.value != "0") given.line.part().skipped_nodes = FERRY_TRY(parse_count(given.value));
  return {};
}

Result<> choose_nodes(const Given& given) {
  return given.value.find('/') != std::string::npos ? set_host_file(given) : add_hosts(given);
}

Result<> read_node_distribution(std::string_view method, MappingOptions& mapping) {
  mapping.maps_cyclically = method == "cyclic";
  mapping.ranks_per_round.reset();
  if (method.starts_with("plane=")) {
    mapping.ranks_per_round = FERRY_TRY(parse_count(method.substr(sizeof "plane")));
  } else if (method == "arbitrary") {
    return fail("ferry lacks this; write ferry run --rankfile FILE");
  } else if (method != "block" && method != "cyclic" && method != "*") {
    return fail("write block, cyclic or plane=N for the nodes");
  }
  return {};
}

// NODES[:SOCKETS[:CORES]][,Pack]
Result<> read_distribution(const Given& given) {
  const std::string value = lower_case(given.value);
  const std::string_view methods_text = std::string_view(value).substr(0, value.find(','));
  std::vector<std::string_view> methods = split(methods_text, ":");
  methods.resize(3, "*");
  MappingOptions& mapping = given.line.mapping();
  if (value.ends_with(",pack")) mapping.distribution = Distribution::by_slot;
  if (methods[1] != "block" && methods[1] != "cyclic" && methods[1] != "*") {
    return fail("write block or cyclic for the sockets");
  }
  if (methods[2] != methods[1] && methods[2] != "block" && methods[2] != "*") {
    return fail("write block for the cores, or leave them out");
  }
  mapping.binding.map_by = methods[1] == "block" ? CpuLevel::node : CpuLevel::socket;
  return read_node_distribution(methods[0], mapping);
}

// A mask may be longer than any integer.
Result<protocol::CpuList> parse_cpus(std::string_view text, bool is_mask) {
  const bool is_hexadecimal = text.starts_with("0x");
  if (is_hexadecimal) text.remove_prefix(2);
  if (!is_mask) {
    const auto cpu = parse_number<std::uint32_t>(text, is_hexadecimal ? 16 : 10);
    if (!cpu) return fail("write a CPU's number, not {}", text);
    return protocol::CpuList{{*cpu}};
  }
  protocol::CpuList list;
  for (std::uint32_t cpu = 0; cpu < 4 * text.size(); ++cpu) {
    const auto digit = parse_number<unsigned>(text.substr(text.size() - 1 - cpu / 4, 1), 16);
    if (!digit) return fail("write a mask in hexadecimal, not {}", text);
    if ((*digit >> cpu % 4 & 1) != 0) list.numbers.push_back(cpu);
  }
  return list;
}

// As in "0,4*2", where the second entry serves two ranks.
Result<> read_cpu_lists(std::string_view text, bool are_masks, BindingOptions& binding) {
  std::vector<protocol::CpuList> lists;
  for (const std::string_view entry : split(text, ",")) {
    const std::size_t star = entry.find('*');
    const auto repeats = star == entry.npos ? 1 : FERRY_TRY(parse_count(entry.substr(star + 1)));
    if (lists.size() + repeats > CPU_SETSIZE) return fail("write at most {} entries", CPU_SETSIZE);
    lists.insert(lists.end(), repeats, FERRY_TRY(parse_cpus(entry.substr(0, star), are_masks)));
  }
  return bind_to_lists(binding, std::move(lists));
}

Result<> read_bind_type(std::string_view type, BindingOptions& binding) {
  static const std::map<std::string_view, std::optional<CpuLevel>> levels{
      {"none", std::nullopt},        {"no", std::nullopt},         {"rank", CpuLevel::thread},
      {"threads", CpuLevel::thread}, {"thread", CpuLevel::thread}, {"cores", CpuLevel::core},
      {"core", CpuLevel::core},      {"ldoms", CpuLevel::numa},    {"ldom", CpuLevel::numa},
      {"sockets", CpuLevel::socket}, {"socket", CpuLevel::socket}};
  if (type == "verbose" || type == "v" || type == "quiet" || type == "q") {
    binding.report = type.starts_with('v');
    return {};
  }
  if (!levels.contains(type)) {
    return fail("write none, threads, cores, ldoms, sockets, rank, map_cpu:LIST or mask_cpu:LIST");
  }
  bind_to(binding, levels.at(type));
  if (type == "rank") binding.map_by = CpuLevel::thread;
  return {};
}

Result<> read_cpu_bind(const Given& given) {
  BindingOptions& binding = given.line.binding();
  const std::string value = lower_case(given.value);
  const std::size_t list = std::min(value.find("map_cpu:"), value.find("mask_cpu:"));
  for (const std::string_view type : split(std::string_view(value).substr(0, list), ",")) {
    FERRY_TRY(read_bind_type(type, binding));
  }
  if (list == value.npos) return {};
  return read_cpu_lists(value.substr(value.find(':', list) + 1), value[list + 2] == 's', binding);
}

Result<> read_hint(const Given& given) {
  BindingOptions& binding = given.line.binding();
  const std::string hints = lower_case(given.value);
  for (const std::string_view hint : split(hints, ",")) {
    if (hint == "nomultithread" || hint == "multithread") {
      binding.unit = hint == "multithread" ? CpuLevel::thread : CpuLevel::core;
    } else if (hint != "compute_bound" && hint != "memory_bound") {
      return fail("write nomultithread, multithread, compute_bound or memory_bound");
    } else if (!binding.bind_to) {
      binding.bind_to = CpuLevel::core;
    }
  }
  return {};
}

Result<> read_threads_per_core(const Given& given) {
  const bool is_one = FERRY_TRY(parse_count(given.value)) == 1;
  return read_hint({given.line, "", is_one ? "nomultithread" : "multithread"});
}

Result<> read_job_id(const Given& given) {
  if (given.value == scheduler::own_allocation()) return {};
  given.line.stand_in.is_for_other_job = true;
  return fail("run ferry inside that job's script");
}

Result<> read_tasks_per_core(const Given& given) {
  const bool is_one = FERRY_TRY(parse_count(given.value)) == 1;
  return read_hint({given.line, "", is_one ? "compute_bound" : "multithread"});
}

// A comma within quotes belongs to the value, and so do the quotes.
std::vector<std::string> split_exports(std::string_view list) {
  std::vector<std::string> entries(1);
  char open_quote = 0;
  for (const char letter : list) {
    if (letter == ',' && open_quote == 0) {
      entries.emplace_back();
      continue;
    }
    entries.back() += letter;
    if (open_quote == 0 ? letter == '\'' || letter == '"' : letter == open_quote)
      open_quote = open_quote == 0 ? letter : '\0';
  }
  return entries;
}

// ALL or NONE, and names with or without values. It replaces an earlier list.
Result<> read_export(const Given& given) {
  PartOptions& part = given.line.part();
  part.inherited.emplace();
  part.exports.clear();
  for (const std::string& entry : split_exports(given.value)) {
    if (lower_case(entry) == "all") part.inherited.reset();
    if (entry.find('=') != std::string::npos) part.exports.emplace_back(entry);
    if (part.inherited) part.inherited->emplace_back(entry);
  }
  return {};
}

// MINUTES[:SECONDS], HOURS:MINUTES:SECONDS or DAYS-HOURS[:MINUTES[:SECONDS]]
Result<> read_time(const Given& given) {
  given.line.time_limit_seconds = 0;
  const std::string word = lower_case(given.value);
  if (word == "unlimited" || word == "infinite" || word == "-1") return {};
  constexpr std::array<std::uint64_t, 4> units{86'400, 3600, 60, 1};
  const std::vector<std::string_view> fields = split(given.value, "-:");
  const bool has_days = given.value.find('-') != std::string::npos;
  std::size_t unit = has_days ? 0 : fields.size() == 3 ? 1 : 2;
  for (const std::string_view field : fields) {
    const auto number = parse_number<std::uint32_t>(field);
    if (!number || unit == units.size())
      return fail("write MINUTES, or DAYS-HOURS:MINUTES:SECONDS");
    given.line.time_limit_seconds += *number * units.at(unit++);
  }
  return {};
}

Result<> read_kill_on_bad_exit(const Given& given) {
  given.line.job.kills_on_bad_exit = given.value != "0";
  return {};
}

Handler name_file(std::string StepFiles::* stream) {
  return [stream](const Given& given) -> Result<> {
    given.line.files.*stream = FERRY_TRY(expand_file_pattern(given.value));
    return {};
  };
}

Result<> read_open_mode(const Given& given) {
  const std::string mode = lower_case(given.value);
  given.line.files.appends = mode.starts_with('a');
  if (given.line.files.appends || mode.starts_with('t')) return {};
  return fail("write append or truncate");
}

Result<> read_input(const Given& given) {
  if (given.value == "none") return rename_to("--stdin")(given);
  if (given.value != "0") return refuse("redirect ferry's own input, which rank 0 gets")(given);
  given.line.stand_in.has_input_for_rank_0 = true;
  return {};
}

Result<> read_mpi(const Given& given) {
  given.line.stand_in.has_no_mpi = given.value == "none";
  return ignore(ferry_carries_messages)(given);
}

Result<> read_exact(const Given& given) {
  given.line.stand_in.is_exact = true;
  return ignore("ferry's ranks claim their CPUs themselves")(given);
}

// They describe the step, and the agents' step is the ranks'.
Result<> pass_to_slurm(const Given& given) {
  const char* equals = given.name.starts_with("--") && !given.value.empty() ? "=" : "";
  given.line.job.step_options.push_back(given.name + equals + given.value);
  return {};
}

// The last export of a variable counts.
Result<> bind_gpus(LaunchLine& line, Text binding, bool overrides) {
  FERRY_TRY(GpuBinding::parse(binding));
  std::vector<std::string>& exports = line.job.exports;
  exports.insert(overrides ? exports.end() : exports.begin(),
                 fmt::format("{}={}", gpu_binding_variable, binding));
  return {};
}

Result<> read_gpu_bind(const Given& given) {
  return bind_gpus(given.line, given.value, true);
}

// The count may follow the GPUs' type.
Result<> bind_gpus_per_task(LaunchLine& line, Text count) {
  if (bind_gpus(line, "per_task:" + count.substr(count.rfind(':') + 1), false)) return {};
  return fail("write a number above 0");
}

Result<> read_gpus_per_task(const Given& given) {
  return bind_gpus_per_task(given.line, given.value);
}

// sbatch passes its own two options on in variables.
void read_gpu_variables(LaunchLine& line) {
  const char* const binding = std::getenv("SLURM_GPU_BIND");
  const char* const count = std::getenv("SLURM_GPUS_PER_TASK");
  if (binding != nullptr && bind_gpus(line, binding, false)) return;
  if (binding != nullptr) line.ignored["ferry lacks this binding"].insert("SLURM_GPU_BIND");
  if (count != nullptr) std::ignore = bind_gpus_per_task(line, count);  // Slurm has checked it
}

}  // namespace

Result<> complete_srun_line(LaunchLine& line) {
  read_gpu_variables(line);
  for (PartOptions& part : line.job.parts) {
    if (!part.is_multi_prog || part.command.empty()) continue;
    const std::string& file = part.command.front();
    const auto text = read_text_file(file);
    if (!text) return fail("bad --multi-prog file {}: {}", file, text.error().message);
    part.multi_prog_text = *text;
  }
  if (line.time_limit_seconds == 0) return {};
  return rename_to("--timeout")({line, "", std::to_string(line.time_limit_seconds)});
}

OptionTable srun_options() {
  constexpr const char* for_allocations = "they shape an allocation, and the job has its own";
  return {
      {"-n,--ntasks", "N", set_ranks, "Ranks (default those of the allocation)"},
      {"-N,--nodes", "N", read_node_count, "Nodes that start with ranks; the rest are spares"},
      {"--ntasks-per-node,--tasks-per-node", "N", set_ranks_per_node, "Ranks on each node"},
      {"-c,--cpus-per-task", "N", set_units_per_rank, "CPUs for each rank"},
      {"-m,--distribution,--dist", "METHOD", read_distribution,
       "block, cyclic or plane=N, and after a colon block or cyclic for the sockets"},
      {"--cpu-bind,--cpu_bind", "TYPE", read_cpu_bind,
       "Such as cores, threads, sockets, none or map_cpu:0,4; verbose reports it"},
      {"--hint", "nomultithread|multithread|compute_bound", read_hint,
       "Whether a rank's CPUs are whole cores"},
      {"--threads-per-core", "N", read_threads_per_core, "With 1, as --hint=nomultithread"},
      {"--multi-prog", "", set([](LaunchLine& line, Text) { line.part().is_multi_prog = true; }),
       "PROGRAM is a file with lines such as '0-3 ./ocean'"},
      {"-l,--label", "", label_lines(protocol::LineLabel::srun), "Begin each line with its rank"},
      {"-D,--chdir", "DIR", set_working_directory, "The ranks' working directory"},
      {"--export", "LIST", read_export, "ALL or NONE, and variables with or without values"},
      {"-w,--nodelist", "LIST", choose_nodes, "Start the ranks on these nodes"},
      {"-x,--exclude", "LIST",
       set([](LaunchLine& line, Text list) { line.job.excluded_hosts = list; }),
       "Leave these nodes out of the job; with a slash, those in this file", Origin::shared,
       /*may_be_empty=*/true},
      {"--hostfile", "FILE", set_host_file, "The nodes, outside an allocation"},
      {"--host", "LIST", add_hosts},
      {"-r,--relative", "N", skip_nodes},
      {"--ntasks-per-core", "N", read_tasks_per_core},
      {"-O,--overcommit", "", allow_oversubscription},
      {"-J,--job-name", "NAME", rename_to("--job")},
      {"-t,--time", "TIME", read_time},
      {"-v,--verbose", "", show_map},
      {"-K,--kill-on-bad-exit", "[0|1]", read_kill_on_bad_exit},
      {"-u,--unbuffered", "", set([](LaunchLine& line, Text) { line.job.is_unbuffered = true; })},
      {"-o,--output", "FILE", name_file(&StepFiles::output), "The file for the ranks' output"},
      {"-e,--error", "FILE", name_file(&StepFiles::error), "A file of its own for their errors"},
      {"--open-mode", "append|truncate", read_open_mode},
      {"--overlap", "", set([](LaunchLine& line, Text) { line.stand_in.overlaps = true; })},
      {"-k,--no-kill,-Q,--quiet,-s,--oversubscribe,--spread-job", "", accept},
      {"-X,--disable-status,--quit-on-interrupt", "", accept},
      {"--propagate", "[LIMITS]", pass_to_slurm},
      {"--mem,--mem-per-cpu,--cpu-freq,--gres,-C,--constraint,--comment", "TEXT", pass_to_slurm},
      {"--mpi", "TYPE", read_mpi},
      {"--network", "TYPE", ignore(ferry_carries_messages)},
      {"--resv-ports", "[N]", ignore(ferry_carries_messages)},
      {"--exclusive,--exact", "[TYPE]", read_exact},
      {"-W,--wait", "SECONDS", ignore("ferry waits for every rank")},
      {"-p,--partition,-A,--account,-q,--qos,--reservation,--ntasks-per-socket", "TEXT",
       ignore(for_allocations)},
      {"--het-group,--pack-group", "N",
       refuse("write ferry srun FIRST : SECOND, with a part for each component in turn")},
      {"-i,--input", "0|none", read_input},
      {"--mem-bind,--mem_bind", "TYPE", refuse("start the program under numactl")},
      {"--gpus-per-node", "TEXT", pass_to_slurm},
      {"-G,--gpus", "TEXT", ignore("the ranks get the GPUs that the job has on their nodes")},
      {"--gpus-per-task", "N", read_gpus_per_task, "GPUs that each rank sees"},
      {"--gpu-bind", "TYPE", read_gpu_bind, "none, closest, per_task:N, single:N or map_gpu:0,1"},
      {"--task-prolog,--task-epilog,--prolog,--epilog", "PROGRAM",
       refuse("write a wrapper script round the program")},
      {"--container,--container-image", "IMAGE", refuse("write --agent-prefix COMMAND")},
      {"--bcast", "[PATH]", refuse("run sbcast first")},
      {"--jobid", "N", read_job_id},
      {"--pty", "", refuse("write srun itself for a terminal")},
  };
}

}  // namespace ferry::cli
