#include "cli/launch/container.h"

#include <fcntl.h>
#include <fmt/ranges.h>
#include <sys/stat.h>
#include <sys/wait.h>
#include <unistd.h>

#include <algorithm>
#include <filesystem>
#include <span>

#include "agent/contact.h"
#include "base/fd.h"
#include "base/installation.h"
#include "base/shell_quoting.h"
#include "base/spawn.h"
#include "base/text.h"
#include "cli/launch/exports.h"
#include "image/files/file.h"

namespace ferry::cli {
namespace {

namespace fs = std::filesystem;
using Words = std::vector<std::string>;

// With these options, one container is as good for a node's ranks as one each.
constexpr std::string_view flags =
    "-q --quiet -s --silent -u --userns --sharens --unsquash --no-home --no-eval --nv --rocm";
constexpr std::string_view options_with_value =
    "-B --bind --mount --no-mount -H --home --env --env-file --pwd --cwd --app";

// Apptainer's variables, without their prefix: those that agents need too, and those that stand for
// an option which gives each container something of its own.
constexpr std::string_view passed_variables =
    "BIND BINDPATH MOUNT NO_MOUNT HOME NO_HOME USERNS UNSHARE_USERNS UNSQUASH NV ROCM APP APPNAME "
    "TMPDIR CACHEDIR CONFIGDIR MESSAGELEVEL";
constexpr std::string_view isolating_variables =
    "CLEANENV COMPAT CONTAIN CONTAINALL FAKEROOT FUSESPEC OVERLAY OVERLAYIMAGE SCRATCH SCRATCHDIR "
    "UNSHARE_IPC UNSHARE_NET UNSHARE_PID UNSHARE_UTS HOSTNAME WRITABLE WRITABLE_TMPFS";

// The runtime unmounts the image when its first process ends. So in place of the agent, the whole
// container goes into the background, and the shell ends once the agent has announced itself.
constexpr std::string_view start_of_runtime =
    R"(case $* in *' --background') ;; *) exec env "$@";; esac; )"
    R"(for word; do shift; [ "$word" = --background ] || set -- "$@" "$word"; done; )"
    R"(setsid -f env "$@" 2>&1 | (while read -r line; do printf '%s\n' "$line"; )"
    R"(case $line in *"{} "*) exec setsid -f cat >/dev/null 2>&1;; esac; done))";

bool is_in(std::string_view list, std::string_view word) {
  return std::ranges::count(split(list, " "), word) > 0;
}

bool starts_container(const protocol::Program& program) {
  return is_in("apptainer singularity", fs::path(program.arguments.front()).filename().native());
}

std::string_view name_of_option(std::string_view word) {
  return word.substr(0, word.starts_with("--") ? word.find('=') : 2);
}

// The variable's name without its prefix, if it is one of the runtime's.
std::optional<std::string_view> setting_in(std::string_view entry) {
  if (!entry.starts_with("APPTAINER_") && !entry.starts_with("SINGULARITY_")) return std::nullopt;
  const std::string_view name = entry.substr(0, entry.find('='));
  return name.substr(name.find('_') + 1);
}

// The number of words before the program, of which the image is the last.
Result<std::size_t> count_runtimes_words(const Words& command) {
  bool has_verb = false;
  for (std::size_t index = 1; index + 1 < command.size(); ++index) {
    const std::string& word = command[index];
    if (!word.starts_with('-')) {
      if (std::exchange(has_verb, true)) return index + 1;
      if (word != "exec") break;
      continue;
    }
    const std::string_view name = name_of_option(word);
    if (is_in(options_with_value, name)) {
      if (name == word) ++index;
    } else if (!is_in(flags, word)) {
      return fail("a node's ranks cannot share a container that has {}; drop that option", word);
    }
  }
  return fail("write the command as `{} exec [OPTION...] IMAGE PROGRAM`", command.front());
}

// ssh passes no variables on. The runtime finds its helpers by PATH.
Result<Words> find_runtimes_variables(const protocol::Part& part) {
  Words assignments;
  for (const std::string& entry : part.environment) {
    if (entry.starts_with("PATH=")) assignments.push_back(entry);
    const std::optional<std::string_view> setting = setting_in(entry);
    if (!setting) continue;
    if (is_in(isolating_variables, *setting)) {
      return fail("a node's ranks cannot share a container that has {}; unset it",
                  entry.substr(0, entry.find('=')));
    }
    if (is_in(passed_variables, *setting)) assignments.push_back(entry);
  }
  return assignments;
}

// A command that succeeds if the node's fstab has a mount at or above the path that is not made.
std::string test_of_missing_mount(fs::path path) {
  std::string test = "{ false";
  for (; path.has_relative_path(); path = path.parent_path())
    test += fmt::format(" || {{ findmnt -sM {0} && ! findmnt -M {0}; }}",
                        quoted_for_shell(path.native()));
  return test + "; } >/dev/null 2>&1";
}

// A spare may lack it, and an agent in the container could not make it. A file server's is missing
// only where that is not mounted, and must not be made on the disk beneath.
std::string command_that_makes(const std::string& directory) {
  if (std::error_code missing; !fs::is_directory(directory, missing) ||
                               image::is_networked(directory) || is_exported(directory))
    return "";
  return fmt::format("; {} || mkdir -p -m 700 {} 2>/dev/null", test_of_missing_mount(directory),
                     quoted_for_shell(directory));
}

// `name` is an option, or a variable without its prefix.
void add_writable_sources(std::string_view name, std::string_view value, Words& sources) {
  if (is_in("-B --bind BIND BINDPATH -H --home HOME", name)) {
    for (const std::string_view bind : split(value, ",")) {
      if (!bind.ends_with(":ro")) sources.emplace_back(bind.substr(0, bind.find(':')));
    }
  }
  if (!is_in("--mount MOUNT", name)) return;
  for (const std::string_view mount : split(value, "\n")) {
    const std::vector<std::string_view> fields = split(mount, ",");
    if (std::ranges::any_of(fields, std::bind_front(is_in, "ro readonly"))) continue;
    for (const std::string_view field : fields) {
      if (field.starts_with("source=") || field.starts_with("src="))
        sources.emplace_back(field.substr(field.find('=') + 1));
    }
  }
}

// The bound directories whose contents travel. An empty one in place of any other would deceive
// the ranks that move there.
Words find_travelling_sources(std::span<const std::string> options, const protocol::Part& part) {
  Words sources;
  for (std::size_t index = 0; index < options.size(); ++index) {
    const std::string_view word = options[index];
    const std::string_view name = name_of_option(word);
    if (!is_in(options_with_value, name)) continue;
    const std::string_view rest = word.substr(name.size());
    add_writable_sources(
        name, rest.empty() ? options[++index] : rest.substr(rest.starts_with('=') ? 1 : 0),
        sources);
  }
  for (const std::string_view entry : part.environment) {
    if (const auto setting = setting_in(entry))
      add_writable_sources(*setting, entry.substr(entry.find('=') + 1), sources);
  }
  for (std::string& source : sources) source = fs::path(part.working_directory) / source;
  std::erase_if(sources, [](const std::string& source) {
    struct stat status{};
    return stat(source.c_str(), &status) != 0 || status.st_uid != geteuid() || status.st_uid == 0;
  });
  return sources;
}

// The command under which any node enters the program's container, with ferry's own files in it.
// The runtime mounts the working directory, and fails for a missing source of any other mount.
Result<Words> describe_entry(const protocol::JobSpec& spec, const protocol::Program& program) {
  const Words& command = program.arguments;
  const protocol::Part& part = spec.parts[program.part];
  const std::size_t count = FERRY_TRY(count_runtimes_words(command));
  Words own_paths{agent::ferry_home()};
  if (!spec.agents.log_directory.empty()) own_paths.push_back(spec.agents.log_directory);
  // The container may not show that file, and the launcher has read it.
  std::string script = "unset FERRY_CONFIG; mkdir -p -m 700";
  for (const std::string& directory : own_paths) script += " " + quoted_for_shell(directory);
  script += command_that_makes(part.working_directory);
  for (const std::string& source : find_travelling_sources(std::span(command).first(count), part))
    script += command_that_makes(source);
  script += fmt::format("; cd {}; ", quoted_for_shell(part.working_directory));
  script += fmt::format(start_of_runtime, agent_announcement);
  own_paths.insert(own_paths.end(), {own_executable(), installed_file("")});

  Words entry{"sh", "-c", script, "sh"};
  std::ranges::move(FERRY_TRY(find_runtimes_variables(part)), std::back_inserter(entry));
  // With --sharens, the containers of stand-in nodes would be one, and end with the first agent.
  std::ranges::remove_copy(std::span(command).first(count - 1), std::back_inserter(entry),
                           "--sharens");
  entry.push_back(fmt::format("--bind={}", fmt::join(own_paths, ",")));
  const fs::path image = fs::path(part.working_directory) / command[count - 1];
  std::error_code missing;  // as for the address of a registry
  entry.push_back(fs::exists(image, missing) ? image.native() : command[count - 1]);
  return entry;
}

// The line of `ferry check` that has failed, or else the last words of the runtime or the loader.
std::string_view complaint_in(std::string_view output) {
  std::vector<std::string_view> lines = split(output, "\n");
  std::erase(lines, "\x1b[0m");  // the runtime ends its colours after the line
  const auto failed =
      std::ranges::find_if(lines, [](auto line) { return line.starts_with("FAIL"); });
  if (failed != lines.end()) return *failed;
  return lines.empty() ? "no reason was given" : lines.back();
}

// Enters the container once on this host, and gives the part the variables and the directory that
// the image and the runtime's options make of its own.
Result<> adopt_containers_settings(Words entry, protocol::Part& part) {
  const char* const script =
      R"((test -d "$TMPDIR" || unset TMPDIR; "$0" check) && printf '\0%s\0' "$PWD" && )"
      R"(/bin/cat /proc/$$/environ && printf 'end\0')";
  entry.insert(entry.end(), {"/bin/sh", "-c", script, own_executable()});
  const Fd nothing = FERRY_TRY(open_file("/dev/null", O_RDONLY));
  Pipe pipe = FERRY_TRY(make_pipe());
  const int out = pipe.write_end.get();
  const pid_t pid = FERRY_TRY(spawn({entry, {nothing.get(), out, out}, part.environment}));
  pipe.write_end.reset();
  const std::string output = read_to_end(pipe.read_end.get()).value_or("");
  waitpid(pid, nullptr, 0);
  // The check's report, the directory, the variables, and the mark.
  const std::vector<std::string_view> fields = split(output, std::string_view("\0", 1));
  const auto end = std::ranges::find(fields, "end");
  if (end == fields.end() || end - fields.begin() < 2) {
    return fail(
        "`ferry check` fails in it ({}); docs/reference/containers.md says what an image needs",
        complaint_in(output));
  }
  part.working_directory = fields[1];
  part.environment = Words(fields.begin() + 2, end);
  return {};
}

Result<Plan> plan_in_container(RunOptions options, const Plan& as_written) {
  const protocol::JobSpec& spec = as_written.spec;
  if (as_written.launcher == Launcher::none || !options.agent_prefix.empty())
    return fail("start the agents in that container, and give `ferry run` only the program");
  const Words entry =
      FERRY_TRY(describe_entry(spec, *std::ranges::find_if(spec.programs, starts_container)));
  for (const protocol::Program& program : spec.programs) {
    if (!starts_container(program) || FERRY_TRY(describe_entry(spec, program)) != entry)
      return fail("give all of the job's programs the same image, options and working directory");
  }
  for (const std::string& word : entry) options.agent_prefix += quoted_for_shell(word) + " ";
  Plan plan = FERRY_TRY(make_plan(options));
  for (protocol::Part& part : plan.spec.parts) FERRY_TRY(adopt_containers_settings(entry, part));
  for (protocol::Program& program : plan.spec.programs) {
    const auto own =
        std::span(program.arguments).subspan(FERRY_TRY(count_runtimes_words(program.arguments)));
    program.arguments = Words(own.begin(), own.end());
  }
  return plan;
}

// A rank that starts a container of its own needs ferry's libraries in it. Apptainer complains if
// it has both spellings of a variable with different values.
void bind_installation(protocol::Part& part) {
  bool is_set = false;
  for (std::string& entry : part.environment) {
    if (setting_in(entry) != "BIND") continue;
    entry += (entry.ends_with('=') ? "" : ",") + installed_file("");
    is_set = true;
  }
  if (is_set) return;
  for (const char* name : {"APPTAINER_BIND=", "SINGULARITY_BIND="})
    part.environment.push_back(name + installed_file(""));
}

}  // namespace

Plan with_agents_in_container(const RunOptions& options, Plan as_written) {
  if (options.native || std::ranges::none_of(as_written.spec.programs, starts_container))
    return as_written;
  Result<Plan> plan = plan_in_container(options, as_written);
  if (plan) return std::move(*plan);
  as_written.notes.push_back("no rank can move, since each starts a container of its own: " +
                             plan.error().message);
  for (protocol::Part& part : as_written.spec.parts) bind_installation(part);
  return as_written;
}

}  // namespace ferry::cli
