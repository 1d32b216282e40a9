/**
 * The command {@code ingest}, which sorts files by event time and loads them once.
 *
 * <h2>A repeated load</h2>
 *
 * <p>The same command resumes an interrupted load, at any later time. After a finished load it
 * sends nothing and repeats the summary, so it can be run again just to add {@code
 * --close-windows}. Input is recognized by its records, not by the names or the order of its files,
 * also after {@code job update}.
 *
 * <ul>
 *   <li>The process was killed with batches in flight, and is run again over 10 minutes later.:
 *       Their records in closed windows are reported as {@code unconfirmed}. Each is counted at
 *       most once.
 *   <li>The progress directory is missing, as on another machine.: Nothing is counted twice.
 *       Records of closed windows are reported as {@code unconfirmed}, unless the job still has
 *       their batch's answer and it accepted them.
 *   <li>It is missing, and an added column has changed a batch that the job already has.: The load
 *       is refused.
 *   <li>The cluster was restored from a backup that lacks some of the load.: The input is loaded
 *       again. A job remembers its last 16,384 loads for this.
 *   <li>The file has changed and covers the same period.: The load is refused, since records in
 *       both versions could be counted twice. This check needs the progress directory.
 *   <li>Two files of one command have the same record, or another load has it and its windows are
 *       not final.: The load is refused, with the file and the line.
 *   <li>Another load of over 4,096 records has the same partition key, or over 32,768 keys, in the
 *       same period.: Their records are compared if that load has finished with this progress
 *       directory. Otherwise the load is refused.
 * </ul>
 *
 * <p>Records are the same if they are equal in every column that the job was submitted with. Equal
 * records within one file are separate events. The progress directory takes 8 bytes for each record
 * that is not final.
 */
package dev.ridethrough.cli.load;
