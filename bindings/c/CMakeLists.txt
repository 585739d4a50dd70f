# Defines the target qlease::qlease. Use it from another project with add_subdirectory().
cmake_minimum_required(VERSION 3.21)
project(qlease LANGUAGES C)

cmake_path(SET repository_directory NORMALIZE "${CMAKE_CURRENT_SOURCE_DIR}/../../")
set(QLEASE_CARGO_TARGET_DIR "${repository_directory}target" CACHE PATH "Cargo's target directory")
set(library_path "${QLEASE_CARGO_TARGET_DIR}/release/libqlease_c.so")

add_custom_target(qlease_cargo_build
  COMMAND cargo build --release --package qlease-c --target-dir "${QLEASE_CARGO_TARGET_DIR}"
  WORKING_DIRECTORY "${repository_directory}"
  BYPRODUCTS "${library_path}"
  USES_TERMINAL)

add_library(qlease::qlease SHARED IMPORTED GLOBAL)
add_dependencies(qlease::qlease qlease_cargo_build)
set_target_properties(qlease::qlease PROPERTIES
  IMPORTED_LOCATION "${library_path}"
  IMPORTED_NO_SONAME TRUE
  INTERFACE_INCLUDE_DIRECTORIES "${CMAKE_CURRENT_SOURCE_DIR}/include")

if(PROJECT_IS_TOP_LEVEL)
  foreach(source examples/check_peer.c ../../benchmarks/bindings/benchmark.c
          ../../benchmarks/bindings/detections.c tests/api_test.c)
    cmake_path(GET source STEM name)
    add_executable(${name} ${source})
    target_compile_options(${name} PRIVATE -O2 -Wall -Wextra -Werror)
    target_link_libraries(${name} PRIVATE qlease::qlease)
  endforeach()
endif()
