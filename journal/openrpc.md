# Describing the API in OpenRPC

A payer in another language had only a table in the manual and the Go types. A description that is written by hand would go out of date,
so `scripts/generate` derives it, and its check fails when the file differs.

## Sources

The method table already had each parameter's Go type, for the load generator. It now also has the result's. The descriptions of types and
fields are the comments of package `protocol`, and each method's summary is its row in the manual, so no text exists twice.

The schemas come from about 150 lines of reflection. General generators would need a hook for each thing that matters here: hex
quantities, which pointers and slices can be null, the names of generic types, and the values of string constants. None was tried. A type with
an unknown encoding stops the generator.

States and reasons are `examples` and not an `enum`, and objects stay open, because a generated client would otherwise refuse the
answers of a later release.

## Checks

Many handlers write their JSON themselves, so the compiler cannot check a declared result type. A test calls every method on a replica,
and validates the parameters and the result against the description with all objects closed. `@open-rpc/schema-utils-js` 2.2.1 accepted
the document and resolved its references. That was one run, and no test repeats it.

## Not described

The notifications of subscriptions and the binary submissions are only in the manual. So are the methods of the bridge and the rollup
node, whose server registers no parameter names.
