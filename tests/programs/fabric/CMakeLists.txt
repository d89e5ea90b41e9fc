add_library(strict-fi MODULE strict_provider.c)
target_compile_definitions(strict-fi PRIVATE _GNU_SOURCE)
target_compile_options(strict-fi PRIVATE -Wno-unused-parameter -Wno-missing-field-initializers)
