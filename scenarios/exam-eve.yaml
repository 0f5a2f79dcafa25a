# The first minutes of the exam eve: 1,000,000 viewers in 100 recorded classes. One has 250,000, who arrive at 10,000 a
# second, raise hands and answer a quiz. Nine viewers in ten use the data saver. exam-eve-ten-hours.yaml covers its length.
seed: 1
duration: 80s

cluster:
  regions: [north, south, east, west, center, coast]
  floors: 18
  shards: 18
  cores: 36
  gateways_per_region: 3
  relays_per_region: 70
  workers_per_relay: 2
  recorders: 2

classes:
  - name: class-1
    viewers: 250000
    data_saver_share: &saver 0.9
    joins: [{at: 6s, over: 25s, share: 1}]
    storms: [{at: 45s, over: 5s, share: 0.4, hold: 0s}]
    quizzes: [{at: 56s, duration: 15s, answers: {at: 58s, over: 5s, share: 0.9}}]
  - {name: class-2, viewers: 29600, data_saver_share: *saver, joins: &joins [{at: 1s, over: 40s, share: 1}]}
  - {name: class-3, viewers: 26100, data_saver_share: *saver, joins: *joins}
  - {name: class-4, viewers: 23700, data_saver_share: *saver, joins: *joins}
  - {name: class-5, viewers: 21600, data_saver_share: *saver, joins: *joins}
  - {name: class-6, viewers: 20100, data_saver_share: *saver, joins: *joins}
  - {name: class-7, viewers: 18600, data_saver_share: *saver, joins: *joins}
  - {name: class-8, viewers: 17400, data_saver_share: *saver, joins: *joins}
  - {name: class-9, viewers: 16400, data_saver_share: *saver, joins: *joins}
  - {name: class-10, viewers: 15600, data_saver_share: *saver, joins: *joins}
  - {name: class-11, viewers: 14800, data_saver_share: *saver, joins: *joins}
  - {name: class-12, viewers: 14100, data_saver_share: *saver, joins: *joins}
  - {name: class-13, viewers: 13400, data_saver_share: *saver, joins: *joins}
  - {name: class-14, viewers: 12900, data_saver_share: *saver, joins: *joins}
  - {name: class-15, viewers: 12300, data_saver_share: *saver, joins: *joins}
  - {name: class-16, viewers: 11900, data_saver_share: *saver, joins: *joins}
  - {name: class-17, viewers: 11500, data_saver_share: *saver, joins: *joins}
  - {name: class-18, viewers: 11100, data_saver_share: *saver, joins: *joins}
  - {name: class-19, viewers: 10800, data_saver_share: *saver, joins: *joins}
  - {name: class-20, viewers: 10400, data_saver_share: *saver, joins: *joins}
  - {name: class-21, viewers: 10100, data_saver_share: *saver, joins: *joins}
  - {name: class-22, viewers: 9800, data_saver_share: *saver, joins: *joins}
  - {name: class-23, viewers: 9500, data_saver_share: *saver, joins: *joins}
  - {name: class-24, viewers: 9200, data_saver_share: *saver, joins: *joins}
  - {name: class-25, viewers: 9000, data_saver_share: *saver, joins: *joins}
  - {name: class-26, viewers: 8800, data_saver_share: *saver, joins: *joins}
  - {name: class-27, viewers: 8600, data_saver_share: *saver, joins: *joins}
  - {name: class-28, viewers: 8300, data_saver_share: *saver, joins: *joins}
  - {name: class-29, viewers: 8200, data_saver_share: *saver, joins: *joins}
  - {name: class-30, viewers: 8000, data_saver_share: *saver, joins: *joins}
  - {name: class-31, viewers: 7800, data_saver_share: *saver, joins: *joins}
  - {name: class-32, viewers: 7600, data_saver_share: *saver, joins: *joins}
  - {name: class-33, viewers: 7500, data_saver_share: *saver, joins: *joins}
  - {name: class-34, viewers: 7300, data_saver_share: *saver, joins: *joins}
  - {name: class-35, viewers: 7200, data_saver_share: *saver, joins: *joins}
  - {name: class-36, viewers: 7000, data_saver_share: *saver, joins: *joins}
  - {name: class-37, viewers: 6900, data_saver_share: *saver, joins: *joins}
  - {name: class-38, viewers: 6900, data_saver_share: *saver, joins: *joins}
  - {name: class-39, viewers: 6700, data_saver_share: *saver, joins: *joins}
  - {name: class-40, viewers: 6600, data_saver_share: *saver, joins: *joins}
  - {name: class-41, viewers: 6500, data_saver_share: *saver, joins: *joins}
  - {name: class-42, viewers: 6400, data_saver_share: *saver, joins: *joins}
  - {name: class-43, viewers: 6300, data_saver_share: *saver, joins: *joins}
  - {name: class-44, viewers: 6200, data_saver_share: *saver, joins: *joins}
  - {name: class-45, viewers: 6100, data_saver_share: *saver, joins: *joins}
  - {name: class-46, viewers: 6000, data_saver_share: *saver, joins: *joins}
  - {name: class-47, viewers: 5900, data_saver_share: *saver, joins: *joins}
  - {name: class-48, viewers: 5800, data_saver_share: *saver, joins: *joins}
  - {name: class-49, viewers: 5800, data_saver_share: *saver, joins: *joins}
  - {name: class-50, viewers: 5700, data_saver_share: *saver, joins: *joins}
  - {name: class-51, viewers: 5600, data_saver_share: *saver, joins: *joins}
  - {name: class-52, viewers: 5500, data_saver_share: *saver, joins: *joins}
  - {name: class-53, viewers: 5400, data_saver_share: *saver, joins: *joins}
  - {name: class-54, viewers: 5400, data_saver_share: *saver, joins: *joins}
  - {name: class-55, viewers: 5300, data_saver_share: *saver, joins: *joins}
  - {name: class-56, viewers: 5200, data_saver_share: *saver, joins: *joins}
  - {name: class-57, viewers: 5200, data_saver_share: *saver, joins: *joins}
  - {name: class-58, viewers: 5100, data_saver_share: *saver, joins: *joins}
  - {name: class-59, viewers: 5000, data_saver_share: *saver, joins: *joins}
  - {name: class-60, viewers: 5000, data_saver_share: *saver, joins: *joins}
  - {name: class-61, viewers: 4900, data_saver_share: *saver, joins: *joins}
  - {name: class-62, viewers: 4900, data_saver_share: *saver, joins: *joins}
  - {name: class-63, viewers: 4800, data_saver_share: *saver, joins: *joins}
  - {name: class-64, viewers: 4800, data_saver_share: *saver, joins: *joins}
  - {name: class-65, viewers: 4700, data_saver_share: *saver, joins: *joins}
  - {name: class-66, viewers: 4700, data_saver_share: *saver, joins: *joins}
  - {name: class-67, viewers: 4600, data_saver_share: *saver, joins: *joins}
  - {name: class-68, viewers: 4600, data_saver_share: *saver, joins: *joins}
  - {name: class-69, viewers: 4500, data_saver_share: *saver, joins: *joins}
  - {name: class-70, viewers: 4500, data_saver_share: *saver, joins: *joins}
  - {name: class-71, viewers: 4400, data_saver_share: *saver, joins: *joins}
  - {name: class-72, viewers: 4400, data_saver_share: *saver, joins: *joins}
  - {name: class-73, viewers: 4300, data_saver_share: *saver, joins: *joins}
  - {name: class-74, viewers: 4300, data_saver_share: *saver, joins: *joins}
  - {name: class-75, viewers: 4200, data_saver_share: *saver, joins: *joins}
  - {name: class-76, viewers: 4200, data_saver_share: *saver, joins: *joins}
  - {name: class-77, viewers: 4200, data_saver_share: *saver, joins: *joins}
  - {name: class-78, viewers: 4100, data_saver_share: *saver, joins: *joins}
  - {name: class-79, viewers: 4100, data_saver_share: *saver, joins: *joins}
  - {name: class-80, viewers: 4000, data_saver_share: *saver, joins: *joins}
  - {name: class-81, viewers: 4000, data_saver_share: *saver, joins: *joins}
  - {name: class-82, viewers: 4000, data_saver_share: *saver, joins: *joins}
  - {name: class-83, viewers: 3900, data_saver_share: *saver, joins: *joins}
  - {name: class-84, viewers: 3900, data_saver_share: *saver, joins: *joins}
  - {name: class-85, viewers: 3900, data_saver_share: *saver, joins: *joins}
  - {name: class-86, viewers: 3800, data_saver_share: *saver, joins: *joins}
  - {name: class-87, viewers: 3800, data_saver_share: *saver, joins: *joins}
  - {name: class-88, viewers: 3800, data_saver_share: *saver, joins: *joins}
  - {name: class-89, viewers: 3700, data_saver_share: *saver, joins: *joins}
  - {name: class-90, viewers: 3700, data_saver_share: *saver, joins: *joins}
  - {name: class-91, viewers: 3700, data_saver_share: *saver, joins: *joins}
  - {name: class-92, viewers: 3700, data_saver_share: *saver, joins: *joins}
  - {name: class-93, viewers: 3600, data_saver_share: *saver, joins: *joins}
  - {name: class-94, viewers: 3600, data_saver_share: *saver, joins: *joins}
  - {name: class-95, viewers: 3600, data_saver_share: *saver, joins: *joins}
  - {name: class-96, viewers: 3500, data_saver_share: *saver, joins: *joins}
  - {name: class-97, viewers: 3500, data_saver_share: *saver, joins: *joins}
  - {name: class-98, viewers: 3500, data_saver_share: *saver, joins: *joins}
  - {name: class-99, viewers: 3500, data_saver_share: *saver, joins: *joins}
  - {name: class-100, viewers: 3400, data_saver_share: *saver, joins: *joins}

checks:
  enforce: [{target: safety}, {target: T1}, {target: T2}, {target: T4}, {target: T8}, {target: T16}, {target: T26}]
