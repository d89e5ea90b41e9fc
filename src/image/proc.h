// Reading what /proc says about a process.
#pragma once

#include <cstdint>
#include <filesystem>
#include <string>
#include <vector>

#include "base/fd.h"

namespace ferry::image {

std::string proc_path(int pid, std::string_view name);
Result<std::string> read_proc(int pid, std::string_view name);
Result<std::string> read_link(const std::string& path);
std::string link_target_at(int directory, const std::string& path);  // empty after a failure

// A path as the process sees it, made usable by the host.
std::string seen_by(int pid, std::string_view path);

using FilePaths = std::vector<std::filesystem::path>;
Result<FilePaths> list_directory(const std::string& path);

// As the process knows them, each directory before what is in it. It stops at the first error.
std::vector<std::string> list_tree(int pid, const std::string& directory, std::error_code& error);

// The numbers in a directory such as "fd" or "task", in ascending order.
Result<std::vector<int>> list_proc(int pid, std::string_view directory);

// Leaves out the threads that the kernel adds for io_uring, which run none of the program's code.
Result<std::vector<int>> list_threads(int pid);

// In the order of their birth, for each thread. A list of running processes may have gaps.
std::vector<int> children_of(int pid);
// `pid` comes first, and each parent before its children.
std::vector<int> with_descendants(int pid);

// What follows `label` on the first line that starts with it; empty if there is none.
std::string_view value_after(std::string_view text, std::string_view label);
std::vector<std::string_view> lines_of(std::string_view text);
std::vector<std::string_view> words_of(std::string_view text);

// The number that `text` starts with, or 0. The kernel's text needs no stricter reading.
std::uint64_t leading_number(std::string_view text, int base = 10);

// /proc/PID/stat, indexed as in proc(5).
Result<std::vector<std::uint64_t>> read_stat(int pid);

// As getauxval() would return it in the process.
Result<std::uint64_t> read_auxiliary_value(int pid, std::uint64_t type);

// Different on every machine, and after every boot.
const std::string& boot_id();

// For a call of the process that has failed with `error_number`. Names the limit on its mappings if
// that may be the cause, and is empty otherwise. It leaves errno at `error_number`.
std::string mapping_limit_hint(int pid, int error_number);

}  // namespace ferry::image
